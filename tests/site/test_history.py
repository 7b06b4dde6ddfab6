"""The state machine of a site's life cycle, and the sealed form of its history."""

import itertools
import random
from datetime import date, timedelta

import pytest
from msgspec.structs import replace

from fedcausal.api.site_messages import MAX_HISTORY_BYTES
from fedcausal.privacy.keys import SiteKeys
from fedcausal.privacy.prices import BudgetOptions
from fedcausal.protocol.dictionary import Variable, build_dictionary
from fedcausal.protocol.encoding import compute_digest
from fedcausal.protocol.errors import InputError
from fedcausal.site.lifecycle import commands
from fedcausal.site.lifecycle.history import History
from fedcausal.site.lifecycle.recovery import merge_histories
from fedcausal.site.lifecycle.state import SECTION_FIELDS, Approval, CohortEntry, SiteConfig, Snapshot
from fedcausal.site.storage.sealed_history import seal_history, unseal_history
from testbed.calendar import START_DATE
from tests.support.site_harness import DICTIONARY, SECRET

APPROVAL = Approval(DICTIONARY.names)
KEYS = SiteKeys(SECRET)
ENTRY_NUMBERS = itertools.count()


def create_entry(label, **fields):
    return CohortEntry(f"{next(ENTRY_NUMBERS):x}", compute_digest(str(label).encode()), 0, **fields)


def create_refresh(*labels):
    return commands.Refresh(Snapshot(DICTIONARY, tuple(map(create_entry, labels))))


def create_addition(history, label, **fields):
    return commands.Add(
        create_entry(label, **fields), history.config.list_directory_names(), START_DATE, KEYS
    )


def create_advance(day_count=0):
    def project_entry(entry, names):
        return commands.Projection(names, entry.content_digest, entry.row_count)

    return commands.AdvanceDate(START_DATE + timedelta(day_count), (), KEYS, project_entry)


def append_commands(history, *command_list):
    for command in command_list:
        history = history.append_command(command, compute_digest(b"%d" % next(ENTRY_NUMBERS))[:16], 0)
    return history


def create_history(*labels):
    first_commands = commands.Enrol("cluster", 0), create_refresh(*labels), commands.Approve(APPROVAL)
    return append_commands(History(SiteConfig("north")), *first_commands)


def test_every_field_that_the_steward_decides_is_in_one_section():
    names = ["site_name", "study_name", "dictionary_digests", "advanced_on", "has_pending_decision"]
    names += ["retractions", "site_limit_digest", *itertools.chain(*SECTION_FIELDS.values())]
    assert sorted(names) == sorted(SiteConfig.__struct_fields__)


def test_history_that_is_behind_adopts_the_other():
    backup = create_history("first")
    current = append_commands(backup, create_refresh("second"), commands.Withdraw())
    assert merge_histories(backup, current) is current is merge_histories(current, backup)


def test_fork_keeps_the_decisions_that_only_one_side_made():
    base = create_history("first")
    added = append_commands(base, create_addition(base, "night"))
    restricted = append_commands(base, commands.Approve(Approval(("age",))), commands.Withdraw())
    expected = replace(restricted.config, waiting_snapshot=added.config.waiting_snapshot)
    assert merge_histories(added, restricted).config == expected == merge_histories(restricted, added).config


def test_approval_that_did_not_know_of_a_withdrawal_does_not_end_it():
    base = create_history("first")
    sides = append_commands(base, commands.Withdraw()), append_commands(base, commands.Approve(APPROVAL))
    assert all(merge_histories(*pair).config.is_withdrawn for pair in itertools.permutations(sides))


def test_different_approvals_conflict_until_the_next_one():
    base = create_history("first")
    restricted = append_commands(base, commands.Approve(Approval(("age",), allows_evidence_bundles=False)))
    raised = append_commands(base, commands.Approve(replace(APPROVAL, options=BudgetOptions(2.0))))
    merged = merge_histories(raised, restricted)
    assert merged.config.has_conflict and merged.config.approval == restricted.config.approval
    assert not append_commands(merged, commands.Approve(merged.config.approval)).config.has_conflict


@pytest.mark.parametrize("local_labels", [("first",), ("first", "wrong", "other"), ("corrected",)])
def test_different_records_conflict_and_both_are_kept(local_labels):
    base = create_history("first", "wrong")
    local = append_commands(base, create_refresh(*local_labels))
    other = append_commands(base, create_addition(base, "night"))
    config = merge_histories(local, other).config
    assert (config.newest_snapshot, config.conflicting_snapshot) == (
        other.config.newest_snapshot,
        local.config.newest_snapshot,
    )


def test_new_directory_that_repeats_some_exports_adopts_the_recorded_snapshot():
    recorded = create_history("first", "night 1", "night 2")
    assert merge_histories(create_history("first", "night 2"), recorded).config == recorded.config
    assert merge_histories(create_history("first", "night 3"), recorded).config.has_conflict


def test_addition_is_refused_if_the_snapshot_has_changed_since_its_check():
    base = create_history("first")
    with pytest.raises(InputError, match="repeat the command"):
        append_commands(base, create_addition(base, "night 1"), create_addition(base, "night 2"))


def test_lowered_budget_ends_no_withdrawal_and_can_be_exhausted():
    partial, total = (commands.LowerBudget(rho, (), date(2027, 1, 1)) for rho in (0.25, 2))
    history = append_commands(create_history("first"), commands.Withdraw(), partial)
    assert history.config.is_withdrawn and history.config.approval.options.lifetime_rho == 0.75
    assert append_commands(history, total).config.approval.options.lifetime_rho < 1e-9


@pytest.mark.parametrize("seed", range(200))
def test_copies_converge_and_keep_each_decision_that_no_later_one_knew_of(seed):
    generator, copies = random.Random(seed), [create_history("first")] * 3
    # Each command with the history that it ended.
    executed = []
    for step in range(12):
        history = copies[index := generator.randrange(3)]
        if generator.random() < 0.5:
            copies[index] = merge_histories(history, generator.choice(copies))
            continue
        approval = Approval(("age", generator.choice(DICTIONARY.names[1:])))
        choices = (
            commands.Withdraw(),
            commands.Approve(approval),
            create_refresh(step),
            create_addition(history, step),
            create_advance(10 * step),
        )
        copies[index] = append_commands(history, command := generator.choice(choices))
        executed.append((command, copies[index]))
    stored = None
    for history in copies:
        stored = merge_histories(history, stored)
    assert all(merge_histories(history, stored) == stored for history in copies)
    for command, history in executed:
        later = [item for item, other in executed if other is not history and other.includes_history(history)]
        overridden = {section for item in later for section in commands.list_decided_sections(item)}
        sections, config = set(commands.list_decided_sections(command)) - overridden, stored.config
        if "withdrawal" in sections:
            assert config.is_withdrawn >= history.config.is_withdrawn
        if "approval" in sections:
            assert config.has_approval_conflict or config.approval == history.config.approval
        if "records" in sections:
            digests = [
                [entry.content_digest for entry in item.newest_snapshot.cohorts]
                for item in (config, history.config)
            ]
            assert config.conflicting_snapshot or digests[0] == digests[1]


def test_sealed_history_opens_only_unaltered_and_for_its_site():
    sealed = seal_history(history := create_history("first"), KEYS)
    assert unseal_history(sealed, KEYS, "north") == history
    assert unseal_history(sealed, KEYS, "south") is None
    assert unseal_history(sealed, SiteKeys(b"n" * 32), "north") is None
    assert unseal_history(replace(sealed, content=sealed.content[:-1]), KEYS, "north") is None


@pytest.mark.parametrize(("day_count", "addition_count"), [(0, 64), (363, 790)])
def test_sealed_size_shows_nothing_about_waiting_additions(day_count, addition_count):
    generator = random.Random(0)
    base = append_commands(create_history("first"), *map(create_advance, range(day_count + 1)))
    history = base
    for index in range(addition_count):
        addition = create_addition(
            history,
            index,
            export_path=f"/exports/{generator.randbytes(32).hex()}.csv",
            identifier_digest=generator.randbytes(32).hex(),
            omitted_names=tuple(generator.sample(DICTIONARY.names, 4)),
        )
        history = append_commands(history, addition)
    assert not history.needs_upload(base) and append_commands(history, create_advance(1)).needs_upload(base)
    sealed = [seal_history(item, KEYS).content for item in (base, base, history)]
    assert len(set(sealed)) == 3 and len(set(map(len, sealed))) == 1


def test_days_that_passed_at_the_other_copy_are_no_conflict():
    base = append_commands(create_history("first"), create_advance())
    sides = append_commands(base, create_addition(base, "night")), append_commands(base, create_advance(30))
    for pair in itertools.permutations(sides):
        config = merge_histories(*pair).config
        assert not config.has_conflict and len(config.export.snapshot.cohorts) == 2


def test_retraction_that_one_side_did_not_know_of_holds():
    base = append_commands(create_history("first"), create_advance())
    retracted = append_commands(base, commands.Retract(base.config.export.snapshot.cohorts[0].directory_name))
    for pair in itertools.permutations((retracted, append_commands(base, create_addition(base, "night")))):
        config = merge_histories(*pair).config
        assert config.newest_snapshot is None and not config.list_directory_names()


def test_retracted_addition_stays_retracted_beside_one_that_the_directory_did_not_know_of():
    base = append_commands(create_history("first", "wrong"), create_advance())
    retracted = append_commands(base, commands.Retract(base.config.export.snapshot.cohorts[1].directory_name))
    added = append_commands(base, addition := create_addition(base, "night"))
    for pair in itertools.permutations((retracted, added)):
        config = merge_histories(*pair).config
        assert config.newest_snapshot.cohorts[1:] == (addition.entry,) and not config.has_conflict


def create_large_dictionary(variable_count, level_count):
    generator = random.Random(0)
    return build_dictionary(
        Variable(
            f"diagnosis_{generator.randbytes(14).hex()}",
            "categorical",
            tuple(generator.randbytes(10).hex() for _ in range(level_count)),
        )
        for _ in range(variable_count)
    )


def start_history(dictionary, **fields):
    refresh = commands.Refresh(Snapshot(dictionary, (create_entry("first", **fields),)))
    approval = commands.Approve(Approval(dictionary.names))
    return append_commands(History(SiteConfig("north")), refresh, approval, create_advance())


def test_history_of_the_largest_dictionary_fits_the_coordinator():
    history = start_history(dictionary := create_large_dictionary(2000, 200))
    history = append_commands(history, commands.Refresh(Snapshot(dictionary, (create_entry("second"),))))
    sealed = seal_history(history, KEYS)
    assert len(sealed.content) < MAX_HISTORY_BYTES / 3 and unseal_history(sealed, KEYS, "north") == history


def test_sealed_size_shows_no_addition_that_lacks_many_columns():
    generator, dictionary = random.Random(0), create_large_dictionary(1500, 2)
    history = base = start_history(dictionary, omitted_names=dictionary.names[120:])
    for index in range(64):
        omitted_names = tuple(sorted(generator.sample(dictionary.names, 750)))
        digest = generator.randbytes(32).hex()
        addition = create_addition(history, index, omitted_names=omitted_names, identifier_digest=digest)
        history = append_commands(history, addition)
    sealed = seal_history(history, KEYS)
    assert len(sealed.content) == len(seal_history(base, KEYS).content)
    assert unseal_history(sealed, KEYS, "north") == history
