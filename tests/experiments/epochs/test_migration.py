"""The stored sites of every earlier release move to epochs with all their charges."""

import tarfile
from datetime import date
from pathlib import Path

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from experiments.epochs.accounting import MAIN_STUDY, compose_charges
from experiments.epochs.authorization import Request, authorize_offers, authorize_request
from experiments.epochs.migration import convert_approval, convert_config, convert_ledger
from experiments.epochs.offers import build_offer
from experiments.epochs.plans import QUERY_ROUNDS
from experiments.epochs.prices import BudgetOptions
from experiments.epochs.state import Context, Projection
from fedcausal.api.site_messages import Charge, LedgerEntry, verify_ledger_entry
from fedcausal.ingest.frozen.cohort import compute_projection_digest
from fedcausal.privacy.accounting import Accountant, Budget, get_charged_rho
from fedcausal.privacy.ledger import read_chain, read_entries
from fedcausal.protocol.epochs import get_epoch
from fedcausal.protocol.roster import NoisePlan
from fedcausal.site.lifecycle.state import Approval
from fedcausal.site.storage.directory import SiteDirectory

FIXTURES = sorted((Path(__file__).parents[2] / "formats").glob("*.tar.xz"))
TODAY = date(2027, 2, 3)


def open_stored_site(fixture, output_directory):
    with tarfile.open(fixture) as archive:
        members = [member for member in archive if "/cluster/sites/site_01" in member.name]
        archive.extractall(output_directory, members, filter="tar")
    directory = SiteDirectory(output_directory / "cluster" / "sites" / "site_01")

    def project_entry(entry, variable_names):
        table = directory.open_cohort(entry)
        names = tuple(name for name in table.variable_names if name in variable_names)
        return Projection(
            names, compute_projection_digest(directory.get_cohort_path(entry), table, names), table.row_count
        )

    charges = convert_ledger(map(verify_ledger_entry, read_entries(directory.ledger_path)))
    return directory, Context(TODAY, charges, directory.read_keys(), project_entry)


@pytest.mark.parametrize("fixture", FIXTURES, ids=lambda path: path.name)
def test_stored_site_keeps_its_charges_and_releases_its_records_again(fixture, tmp_path):
    directory, context = open_stored_site(fixture, tmp_path)
    config, charges = directory.read_config(), list(context.charges)
    chain = read_chain(directory.ledger_path, config.site_name, context.keys.signing_key)
    spent_rho = chain.accountant.get_spending().rho
    state = convert_config(config, get_epoch(TODAY), context)
    assert spent_rho > 0.07 and state.table.export_rho == pytest.approx(0.125 * (1 - spent_rho))
    (export,) = build_offer(state, MAIN_STUDY).exports
    assert {variable.name for variable in export.variables} <= set(config.approval.variable_names)
    charges += authorize_offers(state, charges)
    for name in QUERY_ROUNDS:
        charges.append(
            authorize_request(state, charges, Request(MAIN_STUDY, export.first_cohort_id, name, name))
        )
    assert compose_charges(charges).rho == pytest.approx(spent_rho + state.table.export_rho, abs=1e-6)


@pytest.mark.parametrize(
    ("changes", "status"),
    [
        ({"is_withdrawn": True}, "withdrawn"),
        ({"approval": None}, "not_approved"),
        ({"has_approval_conflict": True}, "no_export"),
        ({"approved_variables": ()}, "no_export"),
    ],
)
def test_site_that_released_nothing_still_releases_nothing(changes, status, tmp_path):
    directory, context = open_stored_site(FIXTURES[-1], tmp_path)
    state = convert_config(replace(directory.read_config(), **changes), get_epoch(TODAY), context)
    study = state.studies[MAIN_STUDY]
    assert build_offer(state, MAIN_STUDY).status == status
    assert (study.waiting_snapshot or study.export.snapshot) == directory.read_config().snapshot


MEMBERS = st.lists(st.sampled_from("abcd"), max_size=4)


@settings(derandomize=True, deadline=None)
@given(st.lists(st.tuples(st.integers(0, 2), st.sampled_from("abcd"), MEMBERS, st.floats(1e-6, 0.1))))
def test_pools_and_merges_cost_what_the_earlier_accountant_charged(releases):
    accountant, entries = Accountant(), []
    for index, cohort_id, member_ids, rho in releases:
        charges = (Charge(cohort_id, "query", rho, 0.0, bytes(32)),)
        accountant.add_charges(index, "exploratory", charges, member_ids)
        entries.append(
            LedgerEntry(
                "north", 1, "", 0, index, charges, 0.0, format_version=2, member_ids=tuple(member_ids)
            )
        )
    actual = get_charged_rho(compose_charges(convert_ledger(entries)).rho)
    assert actual == pytest.approx(accountant.get_spending().rho, rel=1e-12)


def test_options_that_the_steward_changed_are_kept():
    assert convert_approval(Approval(("a",))) == BudgetOptions()
    approval = Approval(("a",), Budget(2.0, planned_refresh_count=19), NoisePlan(0.05, 25))
    assert convert_approval(approval) == BudgetOptions(2.0, 5, 25, refresh_interval=1, export_rho=0.05)
