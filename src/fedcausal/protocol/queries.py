"""Canonical queries. A query never mentions a roster, a setting or another site's data."""

import msgspec

from fedcausal.protocol.encoding import compute_digest, encode_canonical
from fedcausal.protocol.family_queries import FamilyQuery
from fedcausal.protocol.rowlevel_queries import RowLevelQuery


class CountQuery(msgspec.Struct, frozen=True, tag="count", forbid_unknown_fields=True):
    """The cohort's noisy record count, as the int64 array "record_count" of shape (1,), and its deviation."""


class MarginalQuery(msgspec.Struct, frozen=True, tag="marginal", forbid_unknown_fields=True):
    """Noisy histograms of all the cohort's variables."""


class MomentQuery(msgspec.Struct, frozen=True, tag="moment", forbid_unknown_fields=True):
    """The noisy Gram matrix of the features that the cohort's marginal answer defines."""


class ProfileQuery(msgspec.Struct, frozen=True, tag="profile", forbid_unknown_fields=True):
    """The noisy sums of all first features along each date, and each variable with a flat marginal."""


# `RowLevelQuery` has no `QueryKind`: it occurs only in stored data.
Query = CountQuery | MarginalQuery | MomentQuery | ProfileQuery | FamilyQuery | RowLevelQuery


def encode_canonical_query(query: Query) -> bytes:
    return query.canonical_encoding if isinstance(query, FamilyQuery) else encode_canonical(query)


def compute_query_id(query: Query) -> str:
    return compute_digest(encode_canonical_query(query))


COUNT_QUERY_ID = compute_query_id(CountQuery())
# By query id: the queries that every search asks of every cohort.
SUMMARY_QUERIES = {
    compute_query_id(query): query for query in (CountQuery(), MarginalQuery(), MomentQuery(), ProfileQuery())
}
