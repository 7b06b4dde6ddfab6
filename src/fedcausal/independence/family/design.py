"""What a search needs beside a round's query to read its answers. It is the `details` of a plan round."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, replace
from typing import NamedTuple

import msgspec

from fedcausal.independence.family.terms import FeatureId, IndexedFamily, Term
from fedcausal.independence.moment.bases import Basis
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.family_queries import FamilyQuery
from fedcausal.protocol.plans import RoundContent


@dataclass(frozen=True)
class Regression:
    """Tests each of `tested` against `child`, given the other `members`."""

    child: int
    members: frozenset[int]
    tested: frozenset[int]
    required: frozenset[int]
    # The standard error, of a partial correlation, that suffices for all of its tests.
    target_error: float
    # `members` are another set that may separate a pair, and not the parents of `child`.
    is_challenge: bool = False
    # Pairs of `variables` whose product the family has, whatever their main effects.
    screened_products: frozenset[tuple[int, int]] = frozenset()
    # The query has the contingency table of `child` and `variables`, in place of families.
    is_table: bool = False

    @property
    def variables(self) -> frozenset[int]:
        return self.members | self.tested

    def convert_indices(self, indices: Mapping[int, int]) -> "Regression | None":
        """Omit the variables that `indices` lacks. Return None if it lacks the child."""
        if self.child not in indices:
            return None
        members, tested, required = (
            frozenset(indices[item] for item in variables if item in indices)
            for variables in (self.members, self.tested, self.required)
        )
        products = frozenset(
            (indices[a], indices[b]) for a, b in self.screened_products if a in indices and b in indices
        )
        return replace(
            self,
            child=indices[self.child],
            members=members,
            tested=tested,
            required=required,
            screened_products=products,
        )


class PinnedOrders(msgspec.Struct, frozen=True):
    """The causal orders that a plan was derived from."""

    # The variables that had data, the likely causes first.
    consensus: list[int]
    # Little-endian int16 of shape (sample, variable): the position of each of `consensus` in each sample.
    positions: bytes


class RoundDesign(NamedTuple):
    regressions: list[Regression]
    # For each regression, the family of each response. Together they are the query's families, in order.
    families: list[list[IndexedFamily]]
    # Only the first round has them.
    orders: PinnedOrders | None


class _StoredFamily(msgspec.Struct, frozen=True, array_like=True):
    """An `IndexedFamily` without what the query, or the round as a whole, has."""

    response: FeatureId
    required: frozenset[int]
    terms: tuple[Term, ...]
    mask_indices: list[tuple[int, int]]
    # Each variable, with the index of its basis among those of the round.
    basis_indices: list[tuple[int, int]]


class _StoredRound(msgspec.Struct, frozen=True):
    """Variables are indices in the dictionary of the `PlanRound`."""

    regressions: list[Regression]
    families: list[list[_StoredFamily]]
    bases: list[Basis]
    orders: PinnedOrders | None


def encode_design(design: RoundDesign) -> bytes:
    basis_indices: dict[Basis, int] = {}

    def convert_family(family: IndexedFamily) -> _StoredFamily:
        indices = {
            variable: basis_indices.setdefault(family.bases[variable], len(basis_indices))
            for variable in sorted({family.response.variable, *family.variables})
        }
        return _StoredFamily(
            family.response,
            family.required,
            family.terms,
            sorted(family.mask_indices.items()),
            [*indices.items()],
        )

    families = [list(map(convert_family, group)) for group in design.families]
    stored = _StoredRound(design.regressions, families, list(basis_indices), design.orders)
    return msgspec.msgpack.encode(stored, order="deterministic")


def decode_design(content: RoundContent, indices: Sequence[int]) -> RoundDesign:
    """`indices` has the index that each variable of the round's dictionary gets. They must be distinct."""
    try:
        stored = msgspec.msgpack.decode(content.details, type=_StoredRound)
        queries = iter(content.query.families if isinstance(content.query, FamilyQuery) else ())
        converted = dict(enumerate(indices))

        def convert_feature(feature: FeatureId) -> FeatureId:
            return FeatureId(converted[feature.variable], feature.position)

        families = [
            [
                IndexedFamily(
                    next(queries),
                    convert_feature(item.response),
                    frozenset(converted[variable] for variable in item.required),
                    tuple(tuple(map(convert_feature, term)) for term in item.terms),
                    {converted[variable]: index for variable, index in item.mask_indices},
                    {converted[variable]: stored.bases[index] for variable, index in item.basis_indices},
                )
                for item in group
            ]
            for group in stored.families
        ]
    except (msgspec.DecodeError, LookupError, StopIteration) as error:
        raise InputError(f"malformed details of a plan round: {error!r}") from error
    regressions = [item for source in stored.regressions if (item := source.convert_indices(converted))]
    if len(regressions) != len(families):
        raise InputError(f"a plan round has {len(regressions)} valid regressions; expected {len(families)}")
    return RoundDesign(regressions, families, stored.orders)
