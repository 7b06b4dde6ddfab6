"""The search and the sites that a graph comes from, as data and as the dossier's sections."""

import datetime

import msgspec

from fedcausal.evidence.noise_free import is_noise_free
from fedcausal.evidence.wording import describe_samples, describe_waiting, format_record_count
from fedcausal.graph.phrases import format_count
from fedcausal.protocol.extraction import describe_extraction
from fedcausal.protocol.graph_document import GraphDocument
from fedcausal.protocol.roster import ExcludedSite, Roster
from fedcausal.protocol.settings import SearchSettings
from fedcausal.protocol.test_keys import MAX_GIVEN_COUNT
from fedcausal.web.markup import (
    Content,
    Html,
    create_badge,
    create_bullets,
    create_element,
    create_name,
    create_name_list,
    create_paragraphs,
    create_row,
    create_section,
    create_table,
    join_content,
)

_ASSUMPTIONS = (
    "The data are observational. The claim holds if the causal relations have no cycle, no associations "
    "cancel exactly, and the tests' models fit."
)


class Publication(msgspec.Struct, frozen=True):
    search_id: str
    published_at: float
    possibly_not_latest: bool = False


class SiteView(msgspec.Struct, frozen=True):
    name: str
    noisy_record_count: int
    variable_count: int
    cohort_count: int
    waiting: str
    # Empty unless the export comes from an OMOP study file.
    extraction: str = ""


class Provenance(msgspec.Struct, frozen=True):
    # None for a graph that was read from files, or that no coordinator published.
    publication: Publication | None
    roster_version: str
    settings: SearchSettings
    sites: list[SiteView]
    excluded_sites: tuple[ExcludedSite, ...]
    is_noise_free: bool
    # The variable names of each tier number.
    dictionary_tiers: dict[int, list[str]] = {}
    # Its name and definition. Empty for a graph of all records.
    population: str = ""
    # Which sites answered from a sample. Empty if none did.
    samples: str = ""


def build_provenance(graph: GraphDocument, roster: Roster, publication: Publication | None) -> Provenance:
    waiting = {site.name: describe_waiting(site.waiting) for site in graph.site_records or ()}
    sites = [
        SiteView(
            site.name,
            site.noisy_record_count,
            len(site.variable_names),
            len(site.cohorts),
            waiting.get(site.name, ""),
            describe_extraction(site.extraction) if site.extraction else "",
        )
        for site in roster.sites
    ]
    return Provenance(
        publication,
        graph.roster_version,
        graph.settings,
        sites,
        graph.excluded_sites,
        is_noise_free(graph),
        roster.dictionary.group_tiers(),
        graph.population.format_title() if graph.population else "",
        describe_samples(graph.site_records or ()),
    )


def append_population(title: str, provenance: Provenance) -> str:
    return f"{title} · population {provenance.population}" if provenance.population else title


def describe_origin(publication: Publication | None) -> str:
    if publication is None:
        return "From local files"
    time = datetime.datetime.fromtimestamp(publication.published_at, datetime.UTC)
    return f"Search {publication.search_id}, published {time:%Y-%m-%d %H:%M} UTC"


def describe_settings(settings: SearchSettings) -> str:
    thresholds, max_depth = settings.thresholds, settings.max_depth
    max_size = MAX_GIVEN_COUNT if max_depth is None else min(max_depth, MAX_GIVEN_COUNT)
    return (
        f"{settings.algorithm.upper()} with alpha {thresholds.alpha:g}, minimum effect "
        f"{thresholds.min_effect:g} and conditioning sets of up to {format_count(max_size, 'variable')}"
    )


def create_roster(provenance: Provenance) -> Html:
    max_count = str(max([1, *(site.noisy_record_count for site in provenance.sites)]))
    rows: list[list[Content]] = [
        [create_name(site.name), create_badge(f"excluded: {site.reason}", "paused"), site.detail, "", "", ""]
        for site in provenance.excluded_sites
    ]
    for site in provenance.sites:
        bar = create_element("progress", max=max_count, value=str(site.noisy_record_count))
        cells = (bar, format_record_count(site.noisy_record_count)), site.waiting, str(site.variable_count)
        rows.append(
            [create_name(site.name), create_badge("included", "published"), *cells, str(site.cohort_count)]
        )
    counts = "are exact: this run added no" if provenance.is_noise_free else "include"
    text = (
        f"Every test behind the graph uses roster {provenance.roster_version}. Counts {counts} privacy noise."
    )
    extractions: list[Content] = [
        (create_name(site.name), f" used {site.extraction}") for site in provenance.sites if site.extraction
    ]
    headings = "Site", "Status", "Records", "Waiting", "Variables", "Cohorts"
    table = create_table(headings, (create_row("td", cells) for cells in rows))
    return join_content(
        [
            create_element("p", text, class_="muted"),
            table,
            create_bullets([*extractions, *filter(None, [provenance.samples])]),
        ]
    )


def create_provenance_sections(provenance: Provenance) -> Html:
    roster = create_section("Roster", create_roster(provenance))
    return join_content([roster, _create_search_section(provenance)])


def _create_search_section(provenance: Provenance) -> Html | None:
    settings, knowledge = provenance.settings, provenance.settings.knowledge
    assumptions: list[Content] = [
        (f"Tier {number} of the dictionary: ", create_name_list(names))
        for number, names in provenance.dictionary_tiers.items()
    ]
    for index, names in enumerate(knowledge.tiers):
        restriction = ", no causes within" if index in knowledge.forbidden_within_tiers else ""
        assumptions.append((f"Tier {index + 1}{restriction}: ", create_name_list(names)))
    relations = {" may not cause ": knowledge.forbidden, " is a direct cause of ": knowledge.required}
    for relation, pairs in relations.items():
        assumptions += [(create_name(cause), relation, create_name(effect)) for cause, effect in pairs]
    variables = settings.variables
    scope = f"a subset of {format_count(len(variables), 'variable')}" if variables else "all variables"
    lead = "It assumed this background knowledge:" if assumptions else "It had no background knowledge."
    return create_section(
        "Search",
        create_paragraphs([f"{describe_settings(settings)}, on {scope}. {lead}"]),
        create_bullets(assumptions),
        create_paragraphs([_ASSUMPTIONS]),
    )
