"""`describe` on running processes: the command, the client, the graph's notes, the app and the report."""

import io
import shlex

import msgspec
import numpy as np
import pandas as pd
import pytest
from playwright.sync_api import expect

from fedcausal.client import Client
from fedcausal.simulation.local_cluster import create_local_cluster
from fedcausal.simulation.local_study import open_study
from testbed.coordinator_cluster import wait_until
from tests.support.app_session import AppSession
from tests.support.browser import find_program, launch_browser, open_page, trust_authority
from tests.support.commands import run_command
from tests.support.manual import Terminal, list_blocks

DICTIONARY = """name,type,unit,description
age,continuous,years,
drug,binary,,
ldl,continuous,mmol/L,<b>Fasting</b>
"""
FINDING = "'ldl' at 'h2' may have another unit"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("described")
    (directory / "study" / "sites").mkdir(parents=True)
    (directory / "study" / "variables.csv").write_text(DICTIONARY)
    for index in range(3):
        generator = np.random.default_rng(index)
        age = generator.normal(60 + 2 * index, 10, 30_000)
        ldl = generator.normal(2 + age / 50, 0.6) * (38.67 if index == 2 else 1)
        columns = {"age": age, "drug": generator.logistic(size=len(age)) < (age - 70) / 10, "ldl": ldl}
        pd.DataFrame(columns).to_parquet(directory / "study" / "sites" / f"h{index}.parquet")
    study = open_study(directory / "study")
    with create_local_cluster(study, 1, directory / "cluster", 1, thread_count=1) as cluster, cluster:
        with Client(cluster.read_credential()) as client:
            client.download_results(client.run_search().search_id, directory / "results")
        cluster.results = directory / "results"
        yield cluster


def test_the_command_gives_one_result_online_and_offline_for_free(cluster):
    credential = ("-c", cluster.get_credential_path("analyst"))
    with Client(cluster.read_credential()) as client:
        spending = [site.spent_rho for site in client.list_sites()]
        for options in ((), ("--by-site",), ("--by", "drug")):
            online = run_command("describe", *options, *credential, "--json").decode_json()
            assert online == run_command("describe", cluster.results, *options, "--json").decode_json()
        frame = client.describe_variables(by_site=True).to_frame()
        assert [site.spent_rho for site in client.list_sites()] == spending
    medians = frame.query("variable == 'age' and statistic == 'median'")
    assert medians.value.tolist() == pytest.approx([60, 62, 64], abs=0.4)
    text = run_command("describe", cluster.results, "--by-site", "--format", "csv").stdout
    assert pd.read_csv(io.StringIO(text)).value.tolist() == pytest.approx(frame.value.tolist())
    table = run_command("describe", cluster.results)
    assert "ldl (mmol/L)" in table.stdout and "<b>Fasting</b>" in table.stdout and FINDING in table.stderr
    check = run_command("describe", cluster.results, "--check", "--exit-code")
    assert check.exit_code == 1 and check.stdout.startswith(FINDING) and check.stdout.count("\n") == 1
    assert f"Note: Data check: {FINDING}" in run_command("graph", "show", cluster.results).stdout
    assert run_command("verify", cluster.results).exit_code == 0
    assert run_command("describe", cluster.results / "graph.json", "--by", "ldl").exit_code == 2


def test_the_app_and_the_report_show_the_table_and_the_finding(cluster, tmp_path):
    credential, report_url = cluster.read_credential(), (cluster.results / "report.html").as_uri()
    trust_authority(tmp_path, credential.authority_pem)
    with launch_browser(tmp_path) as browser, open_page(browser, credential.urls[0], [report_url]) as page:
        AppSession(cluster, None, page).sign_in()
        page.get_by_role("link", name="variables").click()
        expect(page.locator("main")).to_contain_text(FINDING)
        expect(page.locator("main")).to_contain_text("<b>Fasting</b>")
        page.get_by_label("Groups").select_option(label="Site")
        expect(page.locator("tbody tr")).to_have_count(9)
        page.get_by_label("Groups").select_option(label="drug")
        expect(page.locator("main")).to_contain_text("(SMD +")
        page.goto(report_url)
        page.get_by_role("link", name="variables").click()
        expect(page.locator("main")).to_contain_text(FINDING)
        expect(page.locator("tbody tr")).to_have_count(3)


def test_the_recipe_for_r_reads_edges_and_effects(cluster, tmp_path, monkeypatch):
    [script] = list_blocks("docs/analysts.md", "r")
    (tmp_path / "recipe.R").write_text(script.replace('"sex"', '"drug"'))
    monkeypatch.setenv("FEDCAUSAL_CREDENTIAL", str(cluster.get_credential_path("analyst")))
    output = Terminal(tmp_path).run_command(f"{shlex.quote(find_program('Rscript'))} recipe.R")
    assert "adjacent" in output and "Odds ratio of drug" in output


def test_a_withheld_site_is_in_no_number_and_no_note(cluster, tmp_path):
    site_directory = cluster.directory / "sites" / "h2"
    assert run_command("site", "approve", site_directory, "--no-evidence", "--yes").exit_code == 0
    with Client(cluster.read_credential()) as client:
        wait_until(lambda: client.describe_variables().withheld_sites == ("h2",))
        description = client.describe_variables(by_site=True)
        graph = client.download_results("latest", tmp_path)
    assert {item.group for item in description.summaries} == {"h0", "h1"} and not description.differences
    assert not graph.document.notes and "Data check" not in (tmp_path / "graph.json").read_text()
    offline = run_command("describe", tmp_path, "--by-site", "--json").decode_json()
    assert offline == msgspec.json.decode(msgspec.json.encode(description))
    assert run_command("verify", tmp_path).exit_code == 7
