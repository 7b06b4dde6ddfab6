"""The admission, the failures and the resumption of fits, with two real sites. Tests share one allowance."""

import contextlib
from types import SimpleNamespace

import msgspec
import pytest

from fedcausal.api import study_endpoints as api
from fedcausal.client import Client
from fedcausal.coordinator import retries
from fedcausal.coordinator.services import Services
from fedcausal.coordinator.state.commands.searches import check_deletable
from fedcausal.coordinator.workers import messages
from fedcausal.effects.fit_messages import EffectRequest, FitRequest
from fedcausal.protocol.errors import InputError, NotFoundError
from fedcausal.protocol.settings import SearchSettings
from fedcausal.simulation.local_study import derive_site_secret, open_study
from fedcausal.simulation.reference import open_tables
from fedcausal.site.lifecycle.enrolment import enrol_site, withdraw_site
from fedcausal.site.lifecycle.snapshots import take_snapshot
from fedcausal.site.lifecycle.studies import join_study
from fedcausal.site.publication import release
from fedcausal.site.publication.authorization import RefusalError
from fedcausal.web import endpoints
from testbed.coordinator_cluster import Cluster, wait_until
from tests.coordinator.test_write_order import open_connection, send_request
from tests.support.commands import run_command
from tests.support.drug_study import write_study
from tests.support.site_harness import Site

SHARE, YEARLY_RHO = 0.08, 0.02


@pytest.fixture(scope="module")
def system(tmp_path_factory):
    directory = tmp_path_factory.mktemp("fits")
    study = open_study(write_study(directory / "study", site_count=2))
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(Cluster(directory / "cluster", study.dictionary))
        client, sites, tables = stack.enter_context(Client(cluster.admin.credential)), {}, open_tables(study)
        for name, table in tables.items():
            site = sites[name] = Site(directory / name)
            enrol_site(site.path, cluster.invite(name), derive_site_secret(1, name))
            take_snapshot(site.path, table, study.dictionary)
            site.approve(variable_names=study.dictionary.names)
            stack.callback(site.start().stop)
        wait_for_sites(client)
        client.run_search()
        yield SimpleNamespace(cluster=cluster, client=client, sites=sites, tables=tables, study=study)


def wait_for_sites(client):
    wait_until(lambda: all(site.state == "online" and site.cohorts for site in client.list_sites()))


def build_request(exposure, outcome, share=SHARE):
    return FitRequest((EffectRequest(exposure, outcome, ("age",)),), share)


def submit_fit(client, request, search_id="latest"):
    return endpoints.SUBMIT_FIT.call(client._connection, request, search_id=search_id).fits[0]


def get_spent_rhos(client):
    return [site.spent_rho for site in client.list_sites()]


@contextlib.contextmanager
def stop_site(system):
    system.sites["site1"].stop()
    try:
        yield system.sites["site1"]
    finally:
        system.sites["site1"].start()


def check_resumption(client, request, earlier_rhos):
    """The same request finishes the failed fit, and all attempts together cost its price."""
    failed = client.list_fits()[0]
    [status] = client.run_fits(request)
    assert (failed.state, status.state, status.fit_id) == ("failed", "finished", failed.fit_id)
    assert get_spent_rhos(client) == pytest.approx([rho + SHARE * YEARLY_RHO for rho in earlier_rhos])


def test_delayed_copy_of_a_refused_request_starts_no_fit(system):
    cluster, client, request = system.cluster, system.client, build_request("drug", "fracture")
    path, fit_count = "/v1/graphs/late/fits", len(client.list_fits())
    with open_connection(cluster, "replica-1") as connection:
        with pytest.raises(NotFoundError):
            cluster.admin.send_request("POST", path, content=msgspec.json.encode(request))
        client.run_search(search_id="late")
        response = send_request(cluster, connection, "POST", path, request)
    assert (response.status, len(client.list_fits())) == (503, fit_count)


def test_fit_fails_if_over_a_fifth_of_the_sites_withdraw_and_continues_once_they_return(system):
    client, request, rhos = system.client, build_request("drug", "pressure"), get_spent_rhos(system.client)
    with stop_site(system) as site:
        submit_fit(client, request)
        withdraw_site(site.path)
        wait_until(lambda: not client.list_fits()[0].is_active)
        site.approve(variable_names=system.study.dictionary.names)
    assert "site1: the steward withdrew" in client.list_fits()[0].detail
    wait_for_sites(client)
    check_resumption(client, request, rhos)


def test_fit_whose_worker_always_crashes_fails_with_a_nonzero_exit_code(system, monkeypatch):
    client, rhos, run_fit_task = system.client, get_spent_rhos(system.client), Services.run_fit_task

    async def crash_in_rounds(services, task):
        if isinstance(task, messages.AdvanceFit):
            raise messages.WorkerCrashedError("the worker exited")
        return await run_fit_task(services, task)

    monkeypatch.setenv("FEDCAUSAL_CREDENTIAL", str(system.cluster.layout.get_credential_path("admin")))
    with monkeypatch.context() as patch:
        patch.setattr(retries, "_CRASH_BACKOFF", 0)
        patch.setattr(Services, "run_fit_task", crash_in_rounds)
        result = run_command("effect", "diabetes", "pressure", "--given", "age", "--fit", "--share", SHARE)
    assert (result.exit_code, result.stdout) == (2, "") and "failed 10 times in a row" in result.stderr
    check_resumption(client, build_request("diabetes", "pressure"), rhos)


def test_fit_fails_if_the_sites_keep_reporting_an_error(system, monkeypatch):
    client, request, rhos = system.client, build_request("drug", "injury"), get_spent_rhos(system.client)

    def report_error(*arguments):
        raise RefusalError("site_error", "the disk is full")

    with monkeypatch.context() as patch:
        patch.setattr(retries, "_MAX_CRASH_COUNT", 2)
        patch.setattr(release, "authorize_requests", report_error)
        assert "the disk is full" in client.run_fits(request)[0].detail
    check_resumption(client, request, rhos)


def test_only_graph_of_an_unfinished_fit_is_not_deleted(system):
    client, state = system.client, system.cluster.nodes["replica-1"].store.state
    with stop_site(system):
        submit_fit(client, request := build_request("diabetes", "injury"))
        search = next(state.iterate_official_searches())
        status = msgspec.structs.replace(search.status, settings=SearchSettings(kind="exploratory"))
        search = msgspec.structs.replace(search, status=status)
        check_deletable(state, search)
        with pytest.raises(InputError, match="the only graph of the unfinished fit"):
            check_deletable(msgspec.structs.replace(state, searches={status.search_id: search}), search)
    client.run_fits(request)


def test_unfinished_fit_of_another_study_reserves_the_allowance(system):
    cluster, dictionary = system.cluster, system.study.dictionary
    api.CREATE_STUDY.call(cluster.admin, dictionary, name="renal")
    for name, site in system.sites.items():
        api.ADD_STUDY_MEMBER.call(cluster.admin, name="renal", member=name)
        own = Site(join_study(site.path, "renal").path)
        take_snapshot(own.path, system.tables[name], msgspec.structs.replace(dictionary, study_name="renal"))
        own.approve(variable_names=dictionary.names)
    with Client(cluster.admin.credential, study="renal") as renal:
        wait_for_sites(renal)
        renal.run_search()
        request = build_request("drug", "stroke", 0.55)
        renal.estimate_fit(request)
        with stop_site(system):
            submit_fit(system.client, request)
            with pytest.raises(InputError, match="needs 55% of the yearly allowance"):
                submit_fit(renal, request)
