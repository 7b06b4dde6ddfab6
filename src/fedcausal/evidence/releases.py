"""Which release can recompute a roster's tests. Each release has the code of one test version only."""

from fedcausal.protocol.errors import InputError
from fedcausal.protocol.roster import TEST_CODE_VERSION, PlanRound, Roster

# The last release of each earlier test code version.
_RELEASES = {
    1: "commit 5bd2c7f",
    2: "commit b5d498b",
    3: "commit 226c72b",
    4: "commit 13145bf",
    5: "commit 7fe1edd",
    6: "commit 4c0182a",
    7: "commit 82b404f",
    8: "commit 23f69ef",
    9: "commit 597fe65",
    10: "commit 70a0624",
    11: "commit 16c93f8",
}


def is_recomputable(roster: Roster) -> bool:
    return roster.test_code_version == TEST_CODE_VERSION


def _name_release(version: int) -> str:
    return f"fedcausal at {_RELEASES[version]}" if version in _RELEASES else "the release that published it"


def describe_plan_release(plan_round: PlanRound) -> str:
    version = plan_round.test_code_version or 8
    return (
        f"the query plan dates from test code version {version} and this release has version "
        f"{TEST_CODE_VERSION}; {_name_release(version)} derives it again, from an earlier bundle"
    )


def describe_release(roster: Roster) -> str:
    version = roster.test_code_version
    return (
        f"the graph has test code version {version} and this release has version {TEST_CODE_VERSION}; "
        f"{_name_release(version)} recomputes it"
    )


def check_recomputable(roster: Roster) -> None:
    if not is_recomputable(roster):
        raise InputError(f"this needs the graph's tests and answers, but {describe_release(roster)}")
