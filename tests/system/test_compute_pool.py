"""Searches on compute machines, as real processes."""

import shutil
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path
from types import SimpleNamespace

import pytest

import fedcausal
from fedcausal.api import endpoints as api
from fedcausal.coordinator.setup import init_cluster, read_replica_settings
from fedcausal.simulation.local_cluster import reserve_port
from fedcausal.simulation.reference import PooledSites, open_tables, run_reference
from testbed.compute_pool import LocalPool
from testbed.coordinator_cluster import wait_until
from tests.support.deployment import Deployment
from tests.support.manual import Terminal
from tests.support.system_studies import run_fedcausal

pytest.importorskip("distributed")


@pytest.fixture
def system(tmp_path, two_site_study, monkeypatch):
    monkeypatch.setenv("no_proxy", "127.0.0.1")
    with ExitStack() as stack:
        deployment = Deployment(stack, tmp_path, two_site_study, replica_count=1)
        pool = LocalPool(stack, deployment.cluster)
        deployment.start_replicas()
        yield SimpleNamespace(stack=stack, deployment=deployment, pool=pool, study=two_site_study)


def list_cached_segments(pool, name):
    return set(pool.get_cache_directory(name).glob("*/*"))


def test_graphs_equal_the_reference_whichever_process_fails(system):
    deployment, pool, names = system.deployment, system.pool, system.study.dictionary.names
    first = pool.start_machine("first")
    deployment.start_sites()
    client = deployment.create_client()
    pool.wait_for_machines("first")
    client.run_search(max_depth=0)
    assert not list_cached_segments(pool, "first")
    sites = PooledSites(system.study.dictionary, open_tables(system.study), seed=0)

    def submit_search(index):
        return client.submit_search(
            kind="exploratory", variables=names[:index] + names[index + 1 :]
        ).search_id

    def check_graph(search_id):
        client.wait_for_search(search_id)
        graph = client.get_graph(search_id).document
        assert graph == run_reference(sites, graph.settings).graph

    # The machine stops responding during its task, and a second one takes over the queue.
    search_ids = [submit_search(index) for index in range(3)]
    wait_until(lambda: list_cached_segments(pool, "first"))
    first.pause()
    second = pool.start_machine("second")
    for search_id in search_ids:
        check_graph(search_id)
    pool.wait_for_machines("second")
    assert "first" in deployment.run_operator_command("status")
    first.kill()
    check_graph(submit_search(3))
    assert list_cached_segments(pool, "second")

    # Without a scheduler the leader computes, and the machine joins the next scheduler.
    search_id = submit_search(4)
    pool.scheduler.kill()
    check_graph(search_id)
    pool.wait_for_machines()
    pool.scheduler.start()
    pool.wait_for_machines("second")
    assert "second 1" in deployment.run_operator_command("status").replace("│ ", "")
    search_id = submit_search(5)
    second.kill()
    check_graph(search_id)


def test_other_release_and_other_cluster_are_refused(system, tmp_path, monkeypatch):
    deployment, pool = system.deployment, system.pool
    package = tmp_path / "release" / "fedcausal"
    shutil.copytree(Path(fedcausal.__file__).parent, package)
    with (package / "__init__.py").open("a") as file:
        file.write("# Another build.\n")
    with monkeypatch.context() as patch:
        patch.setenv("PYTHONPATH", str(package.parent))
        pool.start_machine("other")
    wait_until(lambda: any("machine other is refused" in item for item in pool.get_status().worker_faults))
    assert not pool.get_status().compute_slots

    replica_directory = deployment.cluster.replicas["replica-1"].directory
    address = read_replica_settings(replica_directory).address
    init_cluster(tmp_path / "other", system.study.dictionary, [address], [])
    shutil.rmtree(replica_directory / "compute")
    options = "-o", replica_directory / "compute", "--scheduler-host", "127.0.0.1"
    run_fedcausal("compute", "init", tmp_path / "other", *options)
    wait_until(lambda: any("is of another cluster" in item for item in pool.get_status().worker_faults))
    result = run_fedcausal("compute", "init", tmp_path / "other", *options, exit_code=2)
    assert "is not empty" in " ".join(result.stderr.split())


def test_commands_of_the_manual(create_deployment, tmp_path):
    deployment = create_deployment(replica_count=1)
    deployment.start_replicas()
    admin = deployment.connect("admin")
    with ExitStack() as stack:
        options = f"127.0.0.1 --scheduler-port {reserve_port(stack)} --replica-port 0"
        stack.enter_context(Terminal(tmp_path, {"scheduler.example.org": options})).run_page(
            "docs/compute.md"
        )
        shutil.copytree(tmp_path / "pool", deployment.cluster.replicas["replica-1"].directory / "compute")
        wait_until(lambda: list(api.GET_CLUSTER.call(admin).compute_slots.values()) == [2])
        shutil.rmtree(deployment.cluster.replicas["replica-1"].directory / "compute")
        wait_until(lambda: not api.GET_CLUSTER.call(admin).compute_slots)


def test_gateway_unpickles_no_object():
    script = (
        "import pickle, sys; from fedcausal.coordinator.workers.remote import gateway\n"
        "content = pickle.dumps(len); sys.addaudithook(gateway.refuse_pickled_objects); pickle.loads(content)"
    )
    result = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True)
    assert "does not unpickle builtins.len" in result.stderr
