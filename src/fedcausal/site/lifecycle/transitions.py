"""The transition function: the effect of each command on a site's configuration."""

from msgspec.structs import replace

from fedcausal.privacy.prices import MIN_LIFETIME_RHO
from fedcausal.protocol.dictionary import Dictionary, FollowUp
from fedcausal.protocol.errors import InputError
from fedcausal.site.lifecycle import additions, commands
from fedcausal.site.lifecycle.exports import advance_calendar, approve_dictionary, divide_budget
from fedcausal.site.lifecycle.retractions import retract_records
from fedcausal.site.lifecycle.state import (
    CohortEntry,
    Export,
    SiteConfig,
    Snapshot,
    list_columns,
    list_shared_names,
)


def apply_command(config: SiteConfig, command: commands.Command) -> SiteConfig:
    """Return the configuration after `command`, or raise InputError if `config` does not permit it."""
    match command:
        case commands.Enrol(fingerprint, generation):
            if config.cluster_fingerprint:
                raise InputError(f"the site is already enrolled in cluster {config.cluster_fingerprint}")
            return replace(config, cluster_fingerprint=fingerprint, confirmed_generation=generation)
        case commands.MoveCluster(fingerprint, generation):
            return replace(
                config, cluster_fingerprint=fingerprint, confirmed_generation=generation, is_withdrawn=True
            )
        case commands.ConfirmSpending(generation):
            return replace(config, confirmed_generation=max(config.confirmed_generation, generation))
        case commands.MoveCheckpoint(path):
            return replace(config, checkpoint_path=path)
        case commands.Approve():
            return _approve_study(config, command)
        case commands.LowerBudget():
            return _lower_budget(config, command)
        case commands.Withdraw():
            return replace(config, is_withdrawn=True)
        case commands.Refresh(snapshot):
            return _record_decision(
                config.replace_waiting_snapshot(snapshot), replacement_price=None, conflicting_snapshot=None
            )
        case commands.Replace(price):
            return _record_decision(config, replacement_price=price)
        case commands.Add():
            return _add_entry(config, command)
        case commands.Retract(directory_name, copy_names, retraction_id):
            return _record_decision(retract_records(config, {directory_name, *copy_names}, retraction_id))
        case commands.AdvanceDate():
            return advance_calendar(config, command)
        case commands.DiscardConflictingSnapshot():
            return _record_decision(config, conflicting_snapshot=None)


def _record_decision(config: SiteConfig, **changes: object) -> SiteConfig:
    return replace(config, has_pending_decision=True, **changes)


def _approve_study(config: SiteConfig, command: commands.Approve) -> SiteConfig:
    names, snapshots = set(command.approval.variable_names), config.list_snapshots()
    # After a retraction, the steward can still restrict the earlier approval, such as its evidence.
    if not (snapshots or (config.approval and names.issubset(config.approval.variable_names))):
        raise InputError("the site has no snapshot to approve; run `fedcausal site snapshot` first")
    # The previous export, or that in service, can have a variable that the newest dictionary has dropped.
    previous = [config.previous_export.snapshot] if config.previous_export else []
    dictionaries = {
        name: item.dictionary for item in (*previous, *snapshots) for name in item.dictionary.names
    }
    variables = [item for item in config.approved_variables if item.name in names and not snapshots]
    follow_ups: list[FollowUp | None] = [
        item for item in config.approved_follow_ups if item.name in names and not snapshots
    ]
    for name in sorted(names) if snapshots else ():
        dictionary = dictionaries.get(name, snapshots[-1].dictionary)
        variables.append(dictionary.variables[dictionary.get_index(name)])
        follow_ups.append(dictionary.get_follow_up(name))
    config = _record_decision(
        config,
        approval=command.approval,
        approved_variables=tuple(variables),
        approved_follow_ups=tuple(filter(None, follow_ups)),
        has_approval_conflict=False,
        is_withdrawn=False,
    )
    if command.keeps_export:
        config = replace(config, restriction_price=command.replacement_price)
    elif command.replacement_price:
        config = replace(config, replacement_price=command.replacement_price)
    return approve_dictionary(config, command.dictionary) if command.dictionary else config


def _lower_budget(config: SiteConfig, command: commands.LowerBudget) -> SiteConfig:
    missing_rho = command.missing_rho
    if (approval := config.approval) is None:
        raise InputError(
            f"the site has no budget to lower by rho {missing_rho:g}; run `fedcausal site approve`"
        )
    if not missing_rho >= 0:
        raise InputError(f"missing_rho must be at least 0, not {missing_rho}")
    lifetime_rho = max(approval.options.lifetime_rho - missing_rho, MIN_LIFETIME_RHO)
    options = replace(approval.options, lifetime_rho=lifetime_rho)
    if config.table:
        config = divide_budget(config, options, command.charges, command.today)
    return _record_decision(config, approval=replace(approval, options=options))


def _add_entry(config: SiteConfig, command: commands.Add) -> SiteConfig:
    """It records no pending decision, because the time of the next AdvanceDate would show that it ran."""

    def is_disjoint(snapshot: Snapshot) -> bool:
        return {entry.directory_name for entry in snapshot.cohorts}.issubset(command.disjoint_names)

    export, waiting = additions.get_extensible_export(config), config.waiting_snapshot
    if (newest := waiting or (export.snapshot if export else None)) is None:
        raise InputError("the site has no export to add to at the approved price; freeze a full export")
    if not is_disjoint(newest):
        raise InputError("another copy of the site has changed the snapshot meanwhile; repeat the command")
    if export and is_disjoint(export.snapshot):
        entry = _adapt_entry(command.entry, newest.dictionary, export)
        if entry is not None:
            config = replace(config, export=additions.add_entry(export, entry, command.today, command.keys))
    return replace(config, waiting_snapshot=waiting and additions.append_entry(waiting, command.entry))


def _adapt_entry(entry: CohortEntry, dictionary: Dictionary, export: Export) -> CohortEntry | None:
    """Return `entry`, which was frozen under `dictionary`, as an addition to `export`.

    Its codes have the meaning that `dictionary` gives them, so a variable that is defined otherwise there is
    missing in `export`. Return None if that leaves none of the export's variables.
    """
    if (own := export.snapshot.dictionary) == dictionary:
        return entry
    columns, own_columns = (set(list_columns(item, item.names)) for item in (dictionary, own))
    changed_names = set(own.names).difference(list_shared_names(own, dictionary))
    if changed_names.issuperset(export.variable_names):
        return None
    omitted_names = (own_columns - columns).union(entry.omitted_names)
    return replace(
        entry,
        omitted_names=tuple(sorted(omitted_names)),
        hidden_names=tuple(sorted(changed_names - omitted_names)),
    )
