"""The notes that say which exports shaped the query plan, and which records are in its tests."""

from collections.abc import Callable

from fedcausal.protocol.roster import Roster, RosterCohort


def describe_plan(roster: Roster) -> list[str]:
    own_rounds = roster.plan.rounds if roster.plan else ()
    own_ids = {item.query_id for item in own_rounds if item.has_query}
    site_names, outside_names = {site.name for site in roster.sites}, roster.list_outside_contributors()

    def list_sites(has_property: Callable[[RosterCohort], bool]) -> list[str]:
        return [site.name for site in roster.sites if any(map(has_property, site.cohorts))]

    unanswered_names = list_sites(lambda cohort: bool(own_ids) and not cohort.query_ids)
    earlier_names = list_sites(lambda cohort: not own_ids.issuperset(cohort.query_ids))
    source_names = site_names.intersection(*({site.name for site in item.sources} for item in own_rounds))
    names_by_template = {
        "The query plan was also derived from the answers of {}. Those helped to order the variables and to "
        "choose the regressions, and are in no test.": [
            name for name in outside_names if name not in site_names
        ],
        "The query plan was derived from records of {} that have since been replaced or retracted. Those "
        "helped to order the variables and to choose the regressions, and are in no test.": [
            name for name in outside_names if name in site_names
        ],
        "The query plan was wholly or partly derived without {}. Those answered it later, and are in the "
        "tests.": sorted(site_names.difference(source_names, unanswered_names, earlier_names)),
        "Records of {} have answered an earlier query plan. Until their site's next export, they are only in "
        "the family tests that a regression of that plan can give.": earlier_names,
        "Records of {} have no usable answer to a query plan. Until their site's next export, they are in "
        "the moment tests, and in no family test.": unanswered_names,
    }
    return [
        template.format(", ".join(map(repr, names))) for template, names in names_by_template.items() if names
    ]
