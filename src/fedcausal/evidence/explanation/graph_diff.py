"""What changed between two graphs, and which of their inputs differ."""

import math
from collections.abc import Sequence
from typing import Literal, NamedTuple

import msgspec
from msgspec.structs import replace

from fedcausal.graph.pairs import format_leaning, format_marks
from fedcausal.graph.phrases import join_names, join_some_names
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.graph_document import Grade, GraphDocument
from fedcausal.protocol.roster import Roster, RosterCohort, RosterSite
from fedcausal.protocol.settings import Knowledge

# Two noisy counts of the same records differ by less than one of these.
_COUNT_TOLERANCES = {"rel_tol": 0.01, "abs_tol": 500}

_MIRRORED_SYMBOLS = str.maketrans("<>", "><")
# The other settings decide whether a search finishes, not what it finds from a given roster.
_RESULT_SETTINGS = ("algorithm", "variables", "max_depth", "knowledge")


class PairChange(msgspec.Struct, frozen=True):
    x: str
    y: str
    kind: Literal["added", "removed", "reoriented", "status_changed"]
    # The marks from x to y, such as "o->" or "o-o unresolved"; or "separated" or "never_observed".
    before: str
    after: str
    # Of the edge, where the graph has one.
    before_support: float | None = None
    after_support: float | None = None
    before_grade: Grade | None = None
    after_grade: Grade | None = None
    # The marks that most replicates give, from x to y.
    before_leaning: str | None = None
    after_leaning: str | None = None


class InputChange(msgspec.Struct, frozen=True):
    # "data": a site's snapshot, the skipped tests or the baseline.
    # "roster": which sites, the dictionary or the test code.
    kind: Literal["data", "roster", "settings"]
    description: str


class GraphDiff(msgspec.Struct, frozen=True):
    changes: tuple[PairChange, ...]
    input_changes: tuple[InputChange, ...]
    unchanged_edge_count: int
    # Edges of one graph with a variable that the other did not search. They are not changes.
    uncompared_edge_count: int = 0
    # Pairs that are separated in one graph and never observed in the other. Neither graph has their edge, and
    # another draw of the noise moves many of them, so they are not among `changes`.
    power_changes: tuple[PairChange, ...] = ()


class _State(NamedTuple):
    description: str
    support: float | None = None
    grade: Grade | None = None
    leaning: str | None = None


def compare_graphs(
    old: GraphDocument, new: GraphDocument, old_roster: Roster | None = None, new_roster: Roster | None = None
) -> GraphDiff:
    """Without the rosters, a change of data is inferred from the roster versions."""
    old_states, new_states = _list_states(old), _list_states(new)
    common_variables = set(old.variables) & set(new.variables)
    changes, power_changes, unchanged_count, uncompared_count = list[PairChange](), list[PairChange](), 0, 0
    for x, y in sorted(old_states.keys() | new_states.keys()):
        before, after = (states.get((x, y), _State("separated")) for states in (old_states, new_states))
        has_edge = "never_observed" not in (before.description, after.description)
        if not {x, y} <= common_variables:
            uncompared_count += has_edge
        elif before.description == after.description:
            unchanged_count += has_edge
        else:
            kind = _classify_change(before.description, after.description)
            is_power_change = {before.description, after.description} == {"separated", "never_observed"}
            (power_changes if is_power_change else changes).append(
                PairChange(
                    x,
                    y,
                    kind,
                    before.description,
                    after.description,
                    before.support,
                    after.support,
                    before.grade,
                    after.grade,
                    before.leaning,
                    after.leaning,
                )
            )
    input_changes = _compare_sites(old, new)
    if old.population != new.population:
        titles = (item.population.format_title() if item.population else "all records" for item in (old, new))
        input_changes.append(InputChange("roster", "The population changed from {} to {}.".format(*titles)))
    if old_roster and new_roster:
        input_changes += _compare_rosters(old_roster, new_roster)
    if old.roster_version != new.roster_version and not input_changes:
        description = (
            "The sites are the same but the roster version is not: a snapshot, the dictionary or the "
            "test code changed."
        )
        input_changes.append(InputChange("data", description))
    input_changes += _compare_availability(old, new) + _compare_settings(old, new)
    return GraphDiff(
        tuple(changes), tuple(input_changes), unchanged_count, uncompared_count, tuple(power_changes)
    )


def _list_states(graph: GraphDocument) -> dict[tuple[str, str], _State]:
    states = {(min(pair), max(pair)): _State("never_observed") for pair in graph.never_observed}
    for edge in graph.edges:
        x, y = sorted((edge.source, edge.target))
        marks = format_marks(edge.source_mark, edge.target_mark)
        if x != edge.source:
            marks = marks[::-1].translate(_MIRRORED_SYMBOLS)
        description = marks if edge.status == "adjacent" else f"{marks} unresolved"
        states[x, y] = _State(description, edge.support, edge.grade, format_leaning(edge, x))
    return states


def _classify_change(before: str, after: str) -> Literal["added", "removed", "reoriented", "status_changed"]:
    # Only an adjacent pair's state is three characters long.
    if len(before) == len(after) == 3:
        return "reoriented"
    if before == "separated" and len(after) == 3:
        return "added"
    if after == "separated" and len(before) == 3:
        return "removed"
    return "status_changed"


def _compare_sites(old: GraphDocument, new: GraphDocument) -> list[InputChange]:
    reasons = {site.name: f" ({site.reason})" for site in new.excluded_sites}
    left = [f"Site {name} left{reasons.get(name, '')}." for name in old.sites if name not in new.sites]
    joined = [f"Site {name} joined." for name in new.sites if name not in old.sites]
    return [InputChange("roster", description) for description in left + joined]


def _compare_rosters(old: Roster, new: Roster) -> list[InputChange]:
    old_sites = {site.name: site for site in old.sites}
    changes = [
        InputChange("data", _describe_snapshot_change(old_sites[site.name], site))
        # Each population has cohorts of its own, also of the same export.
        for site in (new.sites if old.dictionary.population == new.dictionary.population else ())
        if _list_cohorts(old_sites.get(site.name, site)) != _list_cohorts(site)
    ]
    if names := sorted({name for name, _ in _list_entries(old.dictionary) ^ _list_entries(new.dictionary)}):
        changes.append(InputChange("roster", f"The dictionary changed for {join_names(names)}."))
    if old.plan and new.plan and old.plan != new.plan:
        description = (
            "The query plan was derived anew, so the causal order and the family regressions can differ."
        )
        changes.append(InputChange("roster", description))
    if old.test_code_version != new.test_code_version:
        description = (
            f"The test code changed from version {old.test_code_version} to {new.test_code_version}."
        )
        changes.append(InputChange("roster", description))
    return changes


def _list_cohorts(site: RosterSite) -> list[RosterCohort]:
    """A cohort's family queries follow from the plan."""
    return [replace(cohort, query_ids=()) for cohort in site.cohorts]


def _list_entries(dictionary: Dictionary) -> set[tuple[str, object]]:
    """Return each variable and declaration, with the name of its variable."""
    groups = (
        dictionary.variables,
        dictionary.derivations,
        dictionary.subgroups,
        dictionary.tiers,
        dictionary.follow_ups,
        dictionary.annotations,
        dictionary.cut_points,
    )
    kinds = {"count": dictionary.counts, "date": dictionary.dates}
    entries: set[tuple[str, object]] = {(name, kind) for kind, names in kinds.items() for name in names}
    return entries.union((item.name, item) for group in groups for item in group)


def _describe_snapshot_change(old: RosterSite, new: RosterSite) -> str:
    if not (old.noisy_record_count and new.noisy_record_count):
        return f"Site {new.name} has other records or another approval. Its count is withheld."
    # The first cohort identifies the snapshot.
    has_grown = old.cohorts[:1] == new.cohorts[:1] and old.noisy_record_count < new.noisy_record_count
    counts = f"about {old.noisy_record_count:,} records before, {new.noisy_record_count:,} now"
    if has_grown:
        return f"Site {new.name} added patients: {counts}."
    if old.cohorts and new.cohorts and (changes := _list_release_changes(old, new)):
        if not math.isclose(old.noisy_record_count, new.noisy_record_count, **_COUNT_TOLERANCES):
            return (
                f"Site {new.name} has a new snapshot or more additions, and {'; '.join(changes)}: {counts}."
            )
        return (
            f"Site {new.name} {'; '.join(changes)}. That gives new noise even to the same records: {counts}."
        )
    return f"Site {new.name} has a new snapshot, or other additions: {counts}."


def _list_release_changes(old: RosterSite, new: RosterSite) -> list[str]:
    """Each of these changes a cohort's id, so a roster does not show whether the records changed too."""
    changes = []
    if names := sorted(old.variable_names - new.variable_names):
        changes.append(f"no longer releases {join_names(names)}")
    if names := sorted(new.variable_names - old.variable_names):
        changes.append(f"now releases {join_names(names)}")
    old_plan, new_plan = (
        msgspec.structs.asdict(plan) | {"floor_share": plan.price.floor_share}
        for plan in (old.cohorts[0].noise_plan, new.cohorts[0].noise_plan)
    )
    return changes + [
        f"changed {name} from {value:.6g} to {new_plan[name]:.6g}"
        for name, value in old_plan.items()
        if not math.isclose(value, new_plan[name])
    ]


def _compare_availability(old: GraphDocument, new: GraphDocument) -> list[InputChange]:
    changes = []
    old_skipped, new_skipped = ({*(graph.skipped_tests or ())} for graph in (old, new))
    if old_skipped != new_skipped:
        description = (
            "Other row-level tests were skipped, for lack of quota or of stored answers: "
            f"{len(old_skipped):,} before, {len(new_skipped):,} now."
        )
        changes.append(InputChange("data", description))
    if old.baseline != new.baseline:
        before, after = (
            f"a graph of roster {graph.baseline.roster_version}" if graph.baseline else "no earlier graph"
            for graph in (old, new)
        )
        description = f"The baseline changed: the search continued from {before} before, and {after} now."
        changes.append(InputChange("data", description))
    return changes


def _compare_settings(old: GraphDocument, new: GraphDocument) -> list[InputChange]:
    # The kind decides which tests are skipped, and whether their pairs may be adjacent.
    names = (*_RESULT_SETTINGS, "kind") if old.skipped_tests or new.skipped_tests else _RESULT_SETTINGS
    old_values, new_values = (
        {name: getattr(settings, name) for name in names}
        | msgspec.structs.asdict(settings.thresholds)
        | {"variables": settings.variables and sorted(settings.variables)}
        for settings in (old.settings, new.settings)
    )
    details = {
        "variables": _describe_difference(old.variables, new.variables),
        "knowledge": _describe_difference(*(_list_rules(graph.settings.knowledge) for graph in (old, new))),
    }
    return [
        InputChange(
            "settings",
            f"The setting {name} changed.{details[name]}"
            if name in details
            else _describe_setting_change(name, before, new_values[name]),
        )
        for name, before in old_values.items()
        if before != new_values[name]
    ]


def _list_rules(knowledge: Knowledge) -> list[str]:
    return [
        *(f"{name} in tier {number}" for number, names in enumerate(knowledge.tiers, 1) for name in names),
        *(f"no direct cause within tier {index + 1}" for index in knowledge.forbidden_within_tiers),
        *(f"{cause} may not cause {effect}" for cause, effect in knowledge.forbidden),
        *(f"{cause} causes {effect}" for cause, effect in knowledge.required),
    ]


def _describe_difference(before: Sequence[str], after: Sequence[str]) -> str:
    groups = {"Added": sorted(set(after) - set(before)), "Removed": sorted(set(before) - set(after))}
    return "".join(f" {label}: {join_some_names(items)}." for label, items in groups.items() if items)


def _describe_setting_change(name: str, before: object, after: object) -> str:
    before, after = ("its default" if value is None else value for value in (before, after))
    return f"The setting {name} changed from {before} to {after}."
