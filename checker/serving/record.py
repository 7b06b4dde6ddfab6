"""What the clients of a serving run sent and received, and the states that they had confirmed."""

import msgspec

STUDIES = ("default", "renal")
SITES = ("east", "north", "south", "west")
# Both studies have this search, and the same variables.
SEARCH_ID = "first"
# Only the default study has these searches, each in the population of its name.
POPULATIONS = {"women": "female = 1", "men": "female = 0"}
# Its steward withholds its evidence at times.
WITHHOLDING_SITE = "north"
# A member of both studies, one of only `default`, and one whose membership of `renal` changes.
MEMBER, OUTSIDER, GUEST = USERS = ("analyst", "outsider", "guest")


class Read(msgspec.Struct, frozen=True):
    user: str
    study: str
    replica_id: str
    # The method, the path with its query, and the body.
    resource: tuple[str, str, str]
    start: float
    end: float
    # 0 for a transport error.
    status: int
    is_stale: bool
    digest: str


class Interval(msgspec.Struct, frozen=True):
    """A state that held from its confirmation until the start of the next change."""

    # "open" or "withheld" for a study, "removed" for GUEST, "no_quorum" or "crash" for a replica.
    kind: str
    subject: str
    start: float
    end: float

    def contains(self, read: Read) -> bool:
        return self.start < read.start and read.end < self.end


class ServingRecord(msgspec.Struct):
    reads: list[Read] = []
    intervals: list[Interval] = []
    # The bodies of successful reads, by digest.
    bodies: dict[str, bytes] = {}
