"""A refused effect and an unbounded interval, from a cluster of real processes to each kind of client."""

import math

import numpy as np
import pandas as pd
import pytest
from playwright.sync_api import expect

from fedcausal.client import Client
from fedcausal.protocol.errors import InputError
from fedcausal.simulation.local_cluster import create_local_cluster
from fedcausal.simulation.local_study import open_study
from tests.support.app_session import AppSession
from tests.support.browser import launch_browser, open_page, pick_variables, trust_authority
from tests.support.commands import run_command

DICTIONARY = """name,type,applies_if
diabetes,binary,
insulin,binary,
drug,binary,diabetes=0
injury,binary,
"""
CAUSE = "drug exists only where diabetes is 0, so no effect of or on diabetes"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """Every record has `drug` and `injury`, and only patients with diabetes get insulin."""
    directory = tmp_path_factory.mktemp("study")
    (directory / "sites").mkdir()
    (directory / "variables.csv").write_text(DICTIONARY)
    for site in range(2):
        flags = np.random.default_rng(site).random((40_000, 4)) < 0.4
        frame = pd.DataFrame(flags, columns=["diabetes", "insulin", "drug", "injury"])
        frame["insulin"] &= frame["diabetes"]
        frame.to_parquet(directory / "sites" / f"site{site}.parquet")
    cluster_directory = tmp_path_factory.mktemp("nodes") / "cluster"
    with (
        create_local_cluster(open_study(directory), 1, cluster_directory, 1, thread_count=2) as cluster,
        cluster,
    ):
        with Client(cluster.read_credential()) as client:
            client.run_search()
        yield cluster


def test_client_gets_the_cause_as_an_input_error(cluster):
    with Client(cluster.read_credential()) as client:
        with pytest.raises(InputError, match=CAUSE):
            client.estimate_effects("diabetes", "injury", ["drug"])
        assert client.estimate_effects("diabetes", "insulin")[-1].combined.upper == math.inf


def test_command_prints_the_cause_and_exits_with_2(cluster, monkeypatch):
    monkeypatch.setenv("FEDCAUSAL_CREDENTIAL", str(cluster.get_credential_path()))
    result = run_command("effect", "diabetes", "injury", "--given", "drug")
    assert result.exit_code == 2 and CAUSE in " ".join(result.stderr.split())
    assert run_command("test", "diabetes", "injury", "--given", "drug").exit_code == 0
    assert "to infinity" in run_command("effect", "diabetes", "insulin").stdout
    assert (
        run_command("effect", "diabetes", "insulin", "--json").decode_json()[-1]["combined"]["upper"] is None
    )


def test_web_app_shows_the_cause_beside_the_pair(cluster, tmp_path):
    credential = cluster.read_credential()
    trust_authority(tmp_path, credential.authority_pem)
    with launch_browser(tmp_path) as browser, open_page(browser, credential.urls[0], credential.urls) as page:
        AppSession(cluster, None, page).sign_in()
        pick_variables(page, "drug", "diabetes")
        expect(page.get_by_role("complementary")).to_contain_text(CAUSE)
        pick_variables(page, "diabetes", "insulin")
        expect(page.get_by_role("complementary")).to_contain_text("to infinity")
