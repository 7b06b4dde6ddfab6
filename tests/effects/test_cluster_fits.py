"""Fits on a cluster of real processes. Each test takes a stated share of one yearly allowance."""

import math
import zipfile

import msgspec
import numpy as np
import pytest
from playwright.sync_api import expect

from fedcausal.client import Client
from fedcausal.effects.fit_messages import EffectRequest, FitRequest
from fedcausal.protocol.encoding import compute_digest
from fedcausal.protocol.errors import InputError
from fedcausal.simulation.local_cluster import create_local_cluster
from fedcausal.simulation.local_study import open_study
from fedcausal.web import endpoints
from testbed.coordinator_cluster import wait_until
from tests.support.app_session import AppSession
from tests.support.browser import launch_browser, open_page, pick_variables, trust_authority
from tests.support.commands import run_command
from tests.support.drug_study import SITE_COUNT, write_study

SITE_TIMEOUT = 10
GIVEN = ("age", "diabetes")
YEARLY_RHO = 0.02


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("fits")
    study = open_study(write_study(directory / "study"))
    with create_local_cluster(study, 1, directory / "cluster", thread_count=2) as cluster, cluster:
        with Client(cluster.read_credential()) as client:
            wait_until(lambda: all(site.state == "online" for site in client.list_sites()), timeout=120)
            client.run_search()
            client.run_search(site_timeout=SITE_TIMEOUT)
        yield cluster


@pytest.fixture
def client(cluster, monkeypatch):
    monkeypatch.setenv("FEDCAUSAL_CREDENTIAL", str(cluster.get_credential_path()))
    with Client(cluster.read_credential()) as client:
        yield client


def get_spending(client):
    return np.array([site.spent_rho for site in client.list_sites()])


def assert_covers(effect, expected):
    assert effect.source == "fit" and effect.combined.lower < expected < effect.combined.upper


def test_command_shows_the_price_and_charges_it_once(client, tmp_path):
    arguments = "effect", "drug", "stroke", "--given", "age,diabetes"
    before = get_spending(client)
    estimate = run_command(*arguments, "--estimate", "--share", 0.2)
    assert "20% of each site's yearly allowance" in estimate.stdout and (get_spending(client) == before).all()

    first = run_command(*arguments, "--fit", "--share", 0.2)
    assert "20% of each site's yearly allowance" in first.stderr and "Hazard ratio of stroke" in first.stdout
    assert "Records / events / person-time" in first.stdout and "From a fitted model." in first.stdout
    spending = get_spending(client)
    assert spending - before == pytest.approx(0.2 * YEARLY_RHO, rel=1e-3)
    assert_covers(client.estimate_effects("drug", "stroke", GIVEN)[0], 0.75)

    for options in (["--fit"], ["--fit", "--share", 0.2], []):
        assert run_command(*arguments, *options).stdout == first.stdout
    assert (get_spending(client) == spending).all()
    assert "Hazard ratio of stroke for drug" in run_command("fits").stdout

    client.download_results("latest", tmp_path)
    assert run_command(*arguments, "--graph", tmp_path).stdout == first.stdout
    assert "needs the sites" in run_command(*arguments, "--graph", tmp_path, "--fit").stderr
    assert run_command("dossier", "drug", "stroke", "-o", tmp_path / "dossier.html").exit_code == 0
    assert "Fitted models" in (tmp_path / "dossier.html").read_text()


def test_site_ledger_names_the_search_or_fit_of_each_charge_and_its_submitter(cluster, client):
    client.estimate_effects("drug", "stroke", GIVEN, fit=True, share=0.2)
    first_search_id, directory = client.list_searches()[-1].search_id, cluster.sites["site0"].directory
    fit_ids = {fit.fit_id for fit in client.list_fits()}
    entries = run_command("site", "ledger", directory, "--json").decode_json()["entries"]
    lines = run_command("site", "ledger", directory, "--detail").stdout.splitlines()[2:-1]
    kinds = set()
    for entry, line in zip(entries, lines, strict=True):
        if entry["answer_counts"].keys() <= {"size", "schedule"}:
            assert entry["requester"] is None and "the site's own offer" in line
            continue
        kind, request_id, submitted_by = entry["requester"].values()
        assert request_id in (fit_ids if "fit" in entry["answer_counts"] else {first_search_id})
        assert line.split()[-3:] == [kind, request_id, "analyst"] and submitted_by == "analyst"
        kinds.add(kind)
    assert kinds == {"search", "fit"}


def test_fit_beyond_the_allowance_is_refused_without_a_charge(client):
    client.estimate_effects("age", "pressure", ["diabetes"], fit=True, share=0.05)
    spending = get_spending(client)
    with pytest.raises(InputError, match=r"needs 100% of the yearly allowance.*--share 0\.\d+ buys"):
        client.estimate_effects("diabetes", "injury", ["age"], fit=True, share=1)
    with pytest.raises(InputError, match="exceeds max_share"):
        client.run_fits(FitRequest((EffectRequest("diabetes", "injury"),), 0.05, max_share=0.04))
    assert (get_spending(client) == spending).all()


def test_failures_of_the_leader_and_of_sites_cause_no_second_charge(cluster, client):
    before, sites = get_spending(client), list(cluster.sites.values())
    request = FitRequest((EffectRequest("drug", "injury", GIVEN, by="diabetes"),), 0.2)
    first_group, second_group, killed_rounds = sites[:2], sites[2:], set()

    def wait_for_paused_sites(detail):
        """The other sites' answers are stored by then, so pausing those does not hold the round."""
        wait_until(lambda: client.list_fits()[0].detail == detail, timeout=90)
        assert client.list_fits()[0].state == "waiting"

    def kill_leader(round_count):
        """The paused sites are over a fifth, so the fit cannot leave the round before the kill."""
        wait_until(lambda: client.list_fits()[0].round_count == round_count, timeout=90)
        leader = wait_until(cluster.find_leader, timeout=60)
        leader.kill()
        leader.start()
        current = client.list_fits()[0]
        assert current.state != "finished"
        killed_rounds.add(current.round_count)

    try:
        for site in first_group:
            site.pause()
        [status] = endpoints.SUBMIT_FIT.call(client._connection, request, search_id="latest").fits
        wait_for_paused_sites("waiting for site0 and site1")
        for site in second_group:
            site.pause()
        sites[0].kill()
        sites[0].start()
        sites[1].resume()
        kill_leader(2)
        wait_for_paused_sites("waiting for site2, site3 and site4")
        for site in first_group:
            site.pause()
        for site in second_group:
            site.resume()
        kill_leader(3)
    finally:
        for site in sites:
            site.resume()
    [finished] = client.run_fits(request)
    assert finished.fit_id == status.fit_id and killed_rounds == {2, 3}
    without, with_diabetes = client.estimate_effects("drug", "injury", GIVEN, by="diabetes")
    assert_covers(without, math.exp(-0.2))
    assert_covers(with_diabetes, math.exp(0.7))
    assert without.interaction_p_value < 0.001 and len(without.sites) == SITE_COUNT
    charges = get_spending(client) - before
    assert (charges < 0.2 * YEARLY_RHO * 1.001).all()
    assert charges[1:] == pytest.approx(0.2 * YEARLY_RHO, rel=1e-3)


def test_fit_goes_without_a_site_that_stays_down(cluster, client):
    site = cluster.sites["site4"]
    site.kill()
    try:
        [effect] = client.estimate_effects("drug", "pressure", GIVEN, fit=True, share=0.1)
    finally:
        site.start()
    assert_covers(effect, -4)
    assert [(item.site, item.reason) for item in effect.absent_sites] == [("site4", "no_answer")]
    wait_until(lambda: all(site.state == "online" for site in client.list_sites()), timeout=60)


def rewrite_fit(path, output_path, change_fit):
    """Also update the manifest, so that only the check of the fits can find the change."""
    with zipfile.ZipFile(path) as source, zipfile.ZipFile(output_path, "w") as output:
        members = {name: source.read(name) for name in source.namelist()}
        fit, manifest = (msgspec.json.decode(members[name]) for name in ("fits/000000.json", "manifest.json"))
        change_fit(fit)
        members["fits/000000.json"] = msgspec.json.encode(fit)
        manifest["digests"]["fits/000000.json"] = compute_digest(members["fits/000000.json"])
        for name, content in (members | {"manifest.json": msgspec.json.encode(manifest)}).items():
            output.writestr(name, content)


def test_verify_repeats_each_fit_and_finds_a_changed_one(client, tmp_path):
    client.estimate_effects("age", "pressure", ["diabetes"], fit=True, share=0.05)
    client.download_evidence(tmp_path / "original.zip")

    def get_check(path):
        report = msgspec.json.decode(run_command("verify", path, "--json").stdout)
        return report["outcome"], next(check for check in report["checks"] if check["name"] == "fits")

    outcome, check = get_check(tmp_path / "original.zip")
    assert (outcome, check["outcome"]) == ("consistent", "passed")
    changes = {
        "effects do not follow": lambda fit: fit["result"]["effects"][0]["combined"].update(upper=99.0),
        "model does not follow": lambda fit: fit["plan"]["estimand"]["question"].update(given=["fracture"]),
        "round 2 does not follow": lambda fit: fit["rounds"][1]["coefficients"][0].__setitem__(1, 3.0),
    }
    for problem, change_fit in changes.items():
        rewrite_fit(tmp_path / "original.zip", tmp_path / "changed.zip", change_fit)
        assert problem in " ".join(get_check(tmp_path / "changed.zip")[1]["problems"])


def test_adjustment_from_the_tiers_is_labelled_and_can_be_fitted(client):
    arguments = "adjust", "drug", "fracture", "--assume-no-hidden-confounding"
    adjustment = run_command(*arguments, "--fit", "--share", 0.1, "--json").decode_json()
    assert adjustment["given"] == list(GIVEN) and adjustment["assumes_no_hidden_confounding"]
    assert adjustment["sentences"][0].startswith("Assuming no hidden confounding")
    assert [effect["source"] for effect in adjustment["effects"]] == ["fit"]

    effects = client.estimate_effects("drug", "injury", GIVEN, negative_controls="fracture")
    assert [effect.outcome for effect in effects] == ["injury", "fracture"] and effects[0].calibrated
    assert len(effects.to_frame()) == sum(len(effect.sites) + 1 for effect in effects)
    assert effects._repr_html_().count("forest-plot") == 2


def test_web_app_shows_the_price_and_then_the_fit(cluster, client, tmp_path):
    credential = cluster.read_credential()
    trust_authority(tmp_path, credential.authority_pem)
    with launch_browser(tmp_path) as browser, open_page(browser, credential.urls[0], credential.urls) as page:
        AppSession(cluster, client, page).sign_in()
        pick_variables(page, "age", "fracture")
        panel = page.get_by_role("complementary")
        panel.get_by_text("Estimate or fit an effect").click()
        panel.get_by_label("Effect of").select_option(label="age on fracture")
        panel.get_by_label("Measure").select_option("risk_ratio")
        panel.get_by_role("button", name="Estimate for free").click()
        expect(panel.get_by_role("status")).to_contain_text("effect --fit", timeout=30_000)
        panel.get_by_label("Share of the allowance").fill("0.1")
        panel.get_by_role("button", name="Show the price of a fit").click()
        expect(panel.get_by_role("status")).to_contain_text("of each site's yearly allowance", timeout=30_000)
        panel.get_by_role("button", name="Spend it and fit").click()
        expect(panel.get_by_role("status")).to_contain_text("Risk ratio of fracture per", timeout=60_000)
        expect(panel.get_by_role("status").locator(".plot-row")).to_have_count(SITE_COUNT)


def test_one_off_run_fits_before_it_stops(tmp_path):
    study, output = write_study(tmp_path / "study", site_count=3), tmp_path / "results"
    assert "did you mean" in run_command("run", study, "-o", output, "--fit", "drug,strokes").stderr
    options = "--fit", "drug,stroke,age,diabetes", "--fit", "drug,pressure,age"
    result = run_command("run", study, "-o", output, "--seed", 1, "--threads", 2, *options)
    assert result.exit_code == 0 and result.stdout.count("From a fitted model.") == 2, result.stderr
    arguments = "effect", "drug", "stroke", "--given", "age,diabetes", "--graph", output, "--json"
    [effect] = run_command(*arguments).decode_json()
    assert effect["source"] == "fit" and effect["combined"]["lower"] < 0.75 < effect["combined"]["upper"]
    assert run_command("verify", output).exit_code == 0
