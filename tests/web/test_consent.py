import base64
import gzip
import json
import re
from itertools import chain

from fedcausal.client import Client
from testbed.coordinator_cluster import wait_until
from tests.support.commands import run_command, start_small_cluster


def decompress_json(encoded):
    return json.loads(gzip.decompress(base64.b64decode(encoded)))


def list_sites_with_effects(html):
    return set(re.findall(r'class="plot-row"><td><bdi>([^<]*)', html))


def test_report_and_dossier_follow_each_stewards_current_consent(tmp_path):
    path = tmp_path / "page.html"

    def list_report_sites():
        client.download_report(path)
        data = decompress_json(re.search(r'id="report-data"[^>]*>([^<]*)', path.read_text("utf-8"))[1])
        blocks = [decompress_json(block["content"]) for block in data["dossier_blocks"]]
        return list_sites_with_effects("".join(chain.from_iterable(blocks)))

    def list_dossier_sites():
        client.download_dossier("age", "sex", path)
        return list_sites_with_effects(path.read_text("utf-8"))

    with (
        start_small_cluster(tmp_path, replica_count=3) as cluster,
        Client(cluster.read_credential()) as client,
    ):
        client.run_search()
        assert list_report_sites() == list_dossier_sites() == {"site_01", "site_02"}

        site_directory = cluster.directory / "sites" / "site_01"
        assert run_command("site", "approve", site_directory, "--no-evidence", "--yes").exit_code == 0
        wait_until(lambda: list_report_sites() == {"site_02"})
        assert list_dossier_sites() == {"site_02"}

        leader = cluster.find_leader()
        for replica in cluster.replicas.values():
            if replica is not leader:
                replica.kill()
        assert list_report_sites() == set()
