"""The kinds of query that a site answers. To add one, list it here and in `protocol.queries.Query`."""

from typing import Any

from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.encoding import Arrays
from fedcausal.protocol.epochs import Price, Purpose
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.queries import Query
from fedcausal.protocol.roster import Cohort
from fedcausal.queries.count import CountKind
from fedcausal.queries.family.kind import FamilyKind
from fedcausal.queries.kind import QueryKind
from fedcausal.queries.marginal.kind import MarginalKind
from fedcausal.queries.moment.kind import MomentKind
from fedcausal.queries.profile.kind import ProfileKind

# By query type. Each kind follows those of its prerequisites.
QUERY_KINDS: dict[type, QueryKind[Any]] = {
    kind.query_type: kind for kind in (CountKind(), MarginalKind(), MomentKind(), ProfileKind(), FamilyKind())
}


def get_query_kind(query: Query) -> QueryKind[Any]:
    if type(query) not in QUERY_KINDS:
        raise InputError(f"this release has no query kind for the type {type(query).__name__}")
    return QUERY_KINDS[type(query)]


def validate_query(cohort: Cohort, dictionary: Dictionary, query: Query) -> None:
    """Raise InputError if the query is malformed, or if it or the cohort names an unavailable variable."""
    for name in cohort.variable_names:
        dictionary.get_index(name)
    get_query_kind(query).validate_query(cohort, dictionary, query)


def get_query_purpose(query: Query) -> Purpose:
    return get_query_kind(query).get_purpose(query)


def get_query_price(cohort: Cohort, query: Query) -> Price:
    return get_query_kind(query).get_price(cohort, query)


def check_answer(cohort: Cohort, dictionary: Dictionary, query: Query, arrays: Arrays) -> None:
    """Raise InputError unless `arrays` has the form of an answer to `query` on `cohort`."""
    get_query_kind(query).check_answer(cohort, dictionary, query, arrays)
