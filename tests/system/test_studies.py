"""Two studies on three replicas and two sites that run as processes, through the users' commands."""

import contextlib
import shutil

import pandas as pd
import pytest

from fedcausal.client import Client
from fedcausal.ingest.sources.source import open_source
from fedcausal.privacy.ledger import read_chain
from fedcausal.privacy.reservations import compose_charges
from fedcausal.privacy.round_prices import get_round_price
from fedcausal.protocol.epochs import PLAN_ROUNDS, SUMMARY_ROUNDS
from fedcausal.protocol.errors import AuthorizationError, NotFoundError
from fedcausal.simulation.local_study import open_study
from fedcausal.site.lifecycle.enrolment import enrol_site
from fedcausal.site.lifecycle.snapshots import take_snapshot
from fedcausal.site.storage.directory import SiteDirectory
from testbed.coordinator_cluster import TIMEOUT, wait_until
from tests.support import drug_study
from tests.support.deployment import Deployment
from tests.support.manual import Terminal
from tests.support.site_harness import Site
from tests.support.system_studies import list_charges, run_fedcausal

RENAL_DICTIONARY = (
    "name,type,tier\nage,continuous,1\ndiabetes,binary,1\ndrug,binary,2\ncreatinine,continuous,3\n"
)


@pytest.fixture
def renal_directory(tmp_path):
    """The further study has some of the same patients, and a variable of its own."""
    default_directory = drug_study.write_study(tmp_path / "default", site_count=2)
    (sites_directory := tmp_path / "renal" / "sites").mkdir(parents=True)
    (tmp_path / "renal" / "variables.csv").write_text(RENAL_DICTIONARY)
    for path in default_directory.glob("sites/*"):
        records = pd.read_parquet(path).head(40_000).rename(columns={"pressure": "creatinine"})
        records[["age", "diabetes", "drug", "creatinine"]].to_parquet(sites_directory / path.name)
    return tmp_path / "renal"


@pytest.fixture
def deployment(renal_directory, tmp_path):
    study = open_study(tmp_path / "default")
    with contextlib.ExitStack() as stack:
        deployment = Deployment(stack, tmp_path, study)
        deployment.start_replicas()
        for name, node in deployment.cluster.sites.items():
            credential = deployment.cluster.read_credential(name)
            enrol_site(node.directory, credential, checkpoint_path=tmp_path / f"{name}-checkpoint.json")
            take_snapshot(
                node.directory, open_source(study.site_paths[name], study.dictionary), study.dictionary
            )
            Site(node.directory).approve(variable_names=study.dictionary.names)
        deployment.start_sites()
        yield deployment


def read_output(*arguments, exit_code=0):
    result = run_fedcausal(*arguments, exit_code=exit_code)
    return " ".join((result.stdout + result.stderr).split())


def read_charges(node):
    directory = SiteDirectory(node.directory)
    return read_chain(directory.ledger_path, node.name, directory.read_keys().signing_key).charges


def sum_planned_rhos(client, site_name):
    """A round of the plan can be without a query."""
    roster = client.get_roster()
    ((cohort,),) = (site.cohorts for site in roster.sites if site.name == site_name)
    plan_rounds = [name for name, item in zip(PLAN_ROUNDS, roster.plan.rounds, strict=True) if item.has_query]
    names = ("schedule", *SUMMARY_ROUNDS, *plan_rounds)
    return sum(get_round_price(cohort.noise_plan.price, name, 10).rho for name in names)


def list_states(client):
    return [site.state for site in client.list_sites()]


def test_two_studies_share_one_budget_under_faults(deployment, renal_directory, tmp_path):
    admin, nodes = ("-c", deployment.admin_path), deployment.cluster.sites
    read_output("study", "create", "renal", renal_directory / "variables.csv", *admin)
    read_output("study", "add", "renal", *nodes, *admin)
    deployment.run_operator_command(
        "invite", "bob", "--role", "analyst", "--study", "renal", "-o", tmp_path / "bob.json"
    )
    alice, bob = deployment.create_client(), Client(tmp_path / "bob.json", TIMEOUT)
    wait_until(lambda: list_states(bob) == ["not_approved"] * 2)
    for name, node in nodes.items():
        export = renal_directory / "sites" / f"{name}.parquet"
        read_output("site", "snapshot", node.directory, export, "--one-row-per-patient", "--study", "renal")
        output = read_output("site", "approve", node.directory, "--yes", "--study", "renal")
        assert "Each export of study renal 0.0300" in output
        assert "the coordinator has confirmed it" in output

    # Both studies use one search id, and lose the leader and a site while they are charged.
    # Neither search can finish while site1 is paused.
    entry_count = bob.list_sites()[0].ledger_entry_count
    nodes["site1"].pause()
    for client in (alice, bob):
        client.submit_search(search_id="nightly")
    wait_until(lambda: bob.list_sites()[0].ledger_entry_count > entry_count)
    assert not any(client.get_search("nightly").finished_at for client in (alice, bob))
    wait_until(deployment.cluster.find_leader).kill()
    nodes["site0"].kill()
    nodes["site1"].resume()
    shutil.rmtree(nodes["site0"].directory / "further-studies")
    shutil.rmtree(nodes["site0"].directory / "state")
    deployment.start_replicas()
    deployment.start_sites()
    for client in (alice, bob):
        assert client.wait_for_search("nightly").is_official
    assert "stroke" in alice.get_graph().document.variables
    graph = bob.download_results("latest", results := tmp_path / "results").document
    assert (graph.variables, graph.sites) == (("age", "creatinine", "diabetes", "drug"), tuple(nodes))
    read_output("verify", results)
    read_output(
        "reference", renal_directory, "--seed", 0, "--roster-from", results, "-o", tmp_path / "pooled"
    )
    assert (tmp_path / "pooled/graph.json").read_bytes() == (results / "graph.json").read_bytes()
    for node, *statuses in zip(nodes.values(), alice.list_sites(), bob.list_sites(), strict=True):
        charges, keys = read_charges(node), list_charges(node.directory)
        assert len(keys) == len(set(keys))
        expected_rho = sum(sum_planned_rhos(client, node.name) for client in (alice, bob))
        assert 0.125 < compose_charges(charges).rho == pytest.approx(expected_rho, abs=1e-6)
        assert [item.spent_rho for item in statuses] == pytest.approx([compose_charges(charges).rho] * 2)

    with pytest.raises(AuthorizationError, match="belongs to no study 'renal'"):
        Client(deployment.cluster.read_credential(), study="renal").get_graph()
    with pytest.raises(NotFoundError):
        alice.decide_tests(graph.roster_version, [])
    replacements = {
        "north south alice": "site0 site1 analyst",
        "bob": "carol",
        "admin.json": str(deployment.admin_path),
        " site renal.csv": f" {nodes['site0'].directory} renal/sites/site0.parquet",
        "approve site": f"approve {nodes['site0'].directory}",
    }
    with Terminal(tmp_path, replacements) as terminal:
        terminal.run_command(f"export FEDCAUSAL_CREDENTIAL={deployment.cluster.get_credential_path()}")
        assert f"Roster {graph.roster_version}" in terminal.run_page("docs/studies.md")

    # A restore keeps both studies, and running sites confirm their ledger in both.
    deployment.run_operator_command("backup", tmp_path / "backup")
    deployment.restore_backup(tmp_path / "backup")
    deployment.run_operator_command("reinstate", "bob")
    bob = Client(tmp_path / "bob.json", TIMEOUT)
    assert bob.run_search().document.roster_version == graph.roster_version

    # A withdrawal from the whole site needs no service, and ends the part in every study.
    alice = deployment.create_client()
    wait_until(lambda: list_states(alice) == ["online"] * 2)
    for node in nodes.values():
        node.kill()
    assert "of study renal" in read_output("site", "withdraw", nodes["site0"].directory, "--study", "renal")
    read_output("site", "withdraw", nodes["site1"].directory)
    assert list_states(bob) == ["withdrawn"] * 2
    assert [state == "withdrawn" for state in list_states(alice)] == [False, True]
