"""The one quorum rule for elections, writes and reads."""

from collections.abc import Collection, Mapping

from fedcausal.replication.records import Standing


def is_quorum(members: Collection[str], replies: Mapping[str, Standing], abandoned: frozenset[str]) -> bool:
    """Return whether `replies` hold a majority of voters, or every member.

    A replica that has not passed its boot gate may have an old disk, so it is no part of a majority.
    The set of all members still includes an intact disk from every earlier majority, unless a majority
    lost data. `abandoned` are the members that an operator declared gone for good, accepting that risk.

    That argument needs the non-voters' boots to overlap in time. So callers include a non-voter's reply
    only if its boot was running when the request was created.
    """
    majority = len(members) // 2 + 1
    standings = [replies[member] for member in members if member in replies]
    if sum(standing.is_voter for standing in standings) >= majority:
        return True
    if not standings or any(member not in replies and member not in abandoned for member in members):
        return False
    lost_count = sum(standing.has_lost_data for standing in standings)
    return lost_count < majority or not abandoned.isdisjoint(members)
