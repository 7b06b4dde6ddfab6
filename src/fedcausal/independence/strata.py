"""The strata of every test. Each released cohort is one: a site has paid for it, so it counts."""

from dataclasses import dataclass

from fedcausal.protocol.roster import Roster, RosterCohort


@dataclass(frozen=True)
class Stratum:
    site_index: int
    site_name: str
    cohort: RosterCohort


def select_strata(roster: Roster) -> list[Stratum]:
    return [
        Stratum(index, site.name, cohort)
        for index, site in enumerate(roster.sites)
        for cohort in site.cohorts
    ]
