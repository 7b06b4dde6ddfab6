"""The family query: a list of small regressions, each evaluated at given coefficients.

A *family* is a response with a few candidate causes. For each one a site releases the score vector and the
information matrix over its complete cases, from which the coordinator takes one Newton step. With the
identity link and no coefficients, these sums are the Gram matrix of the terms and the response.
"""

import math
from collections.abc import Iterable
from functools import cached_property
from itertools import chain, pairwise
from typing import Annotated, Any, Literal

import msgspec
from msgspec import Meta

from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.encoding import encode_canonical
from fedcausal.protocol.epochs import Price
from fedcausal.protocol.errors import InputError

MAX_FAMILY_COUNT = 4096
MAX_TERM_COUNT = 64
# These bound an answer at 16 MB, and the lookup tables of one pass at 34 MB.
MAX_SUM_COUNT = 4_000_000
MAX_FEATURE_COUNT = 16_384
# A cohort answers many fits, and stores each answer.
MAX_FIT_SUM_COUNT = 100_000
# The noise floor examines every triple of a family's regressors.
MAX_TRIPLE_COUNT = 3_000_000
MAX_FILTER_COUNT = 8
# The cells of one table, and of all tables of a query, which bounds their answer at 4 MB.
MAX_TABLE_CELL_COUNT, MAX_CELL_COUNT = 4096, 1_000_000
MAX_TABLE_COUNT = 4096
# With more, the tables of two rounds together approach the noise floor: see contingency_floor.py.
MAX_TABLE_VARIABLE_COUNT = 8
# The least `max_record_count`. A smaller sample would save no time.
MIN_SAMPLE_SIZE = 1_000_000
CURVE_BASIS_SIZE = 8
# The limit on every number in a query. It keeps the kernel's float32 arithmetic finite.
MAX_MAGNITUDE = 1e6
_MIN_HINT, _MAX_WEIGHT = 1e-3, 100.0
_MIN_PRICE = 1e-7
# msgspec omits a default float only if it is the same object. Sites before release 0.9.0 refuse the field.
_NO_TABLE_SHARE = 0.0

_Name = Annotated[str, Meta(max_length=256)]
_Numbers = Annotated[tuple[float, ...], Meta(max_length=1024)]


class QuerySizeError(InputError):
    """A family query as a whole is outside one of the limits."""


class _Record(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True, cache_hash=True):
    pass


class Levels(_Record, frozen=True, tag="levels"):
    """A function of a discrete variable, with one of `values` for each level of the dictionary."""

    variable: _Name
    values: _Numbers = (0.0, 1.0)


class Curve(_Record, frozen=True, tag="curve"):
    """A combination of a continuous variable's standardized score and its polynomials of degree 2 to 8.

    The basis is orthonormal under the site's own marginal, so the feature ignores units and calibration.
    """

    variable: _Name
    loadings: _Numbers = (1.0,)


class Spline(_Record, frozen=True, tag="spline"):
    """A piecewise linear function of a continuous variable in recorded units, the same at every site.

    It is constant beyond its outer knots. With a `period`, its argument is the value modulo the period.
    """

    variable: _Name
    knots: _Numbers
    values: _Numbers
    period: float = 0.0


class Missing(_Record, frozen=True, tag="missing"):
    """The indicator that an optional variable is missing."""

    variable: _Name


# A site centers each feature by its released marginal. A feature is 0 where its variable has no value.
Feature = Levels | Curve | Spline | Missing
# One feature, or the product of the features of two variables.
Term = Annotated[tuple[Feature, ...], Meta(max_length=2)]
# The log link weights a record by 1 / sqrt(1 + (2 * fitted / largest response)**2), where `fitted` is for the
# longest exposure. That bounds the residual without reading the outcome.
Link = Literal["identity", "logit", "log"]


class Family(_Record, frozen=True):
    response: Feature
    # The intercept is implicit, and has index 0 in `coefficients` and in the answer.
    terms: Annotated[tuple[Term, ...], Meta(max_length=MAX_TERM_COUNT)]
    link: Link = "identity"
    # Empty for zeros. The site adds the link of its released mean response to the intercept.
    coefficients: _Numbers = ()
    # Variables of `terms` that a record or a site may lack. All others define the complete cases.
    optional: Annotated[tuple[_Name, ...], Meta(max_length=2 * MAX_TERM_COUNT)] = ()
    # For the log link: the person-time that multiplies the fitted rate. It is not centered.
    # A fit may have *time terms*: a Spline of the exposure's variable, not centered, with a coefficient of 0.
    exposure: Spline | None = None

    # The next four fields only divide the noise among the sums. Wrong values cost precision, not privacy.
    # The expected standard deviation of the residual, relative to that of the response.
    residual_deviation: float = 1.0
    # The expected share of the records that are complete.
    complete_share: float = 1.0
    # The relative inverse deviation of the noise: of the family, and of each of `terms` (empty for ones).
    weight: float = 1.0
    term_weights: _Numbers = ()

    # For a fit: only records in which each of these is 1 are used. The other levels count as missing, so the
    # features of a filter's variable are centered within the remaining levels.
    filters: tuple[Levels, ...] = ()

    @property
    def size(self) -> int:
        """The length of the score vector."""
        return 1 + len(self.terms)

    @property
    def outcome_features(self) -> tuple[Feature, ...]:
        """Follow-up ends at an event, so the exposure is part of the outcome."""
        return (self.response, self.exposure) if self.exposure else (self.response,)

    @property
    def time_term_indices(self) -> list[int]:
        """Their indices in the score vector."""
        name = self.exposure and self.exposure.variable
        return [
            index for index, term in enumerate(self.terms, 1) if [item.variable for item in term] == [name]
        ]

    @property
    def features(self) -> tuple[Feature, ...]:
        return (*self.outcome_features, *self.filters, *(feature for term in self.terms for feature in term))


class Table(_Record, frozen=True):
    """The contingency table of some discrete variables, each with its number of levels in the dictionary."""

    variables: Annotated[tuple[_Name, ...], Meta(max_length=MAX_TABLE_VARIABLE_COUNT)]
    level_counts: Annotated[tuple[int, ...], Meta(max_length=MAX_TABLE_VARIABLE_COUNT)]

    @property
    def cell_count(self) -> int:
        return math.prod(self.level_counts)


FamilyRound = Literal["families", "follow_up", "fit"]


_Indices = Annotated[tuple[int, ...], Meta(max_length=2)]


class PackedFamily(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """A `Family` with indices into `FamilyQuery.features` in place of its features."""

    # The response, and then the exposure if there is one.
    outcome: Annotated[tuple[int, ...], Meta(min_length=1, max_length=2)]
    terms: Annotated[tuple[_Indices, ...], Meta(max_length=MAX_TERM_COUNT)]
    filters: Annotated[tuple[int, ...], Meta(max_length=MAX_FILTER_COUNT)]
    link: Link
    coefficients: _Numbers
    optional: Annotated[tuple[_Name, ...], Meta(max_length=2 * MAX_TERM_COUNT)]
    # `residual_deviation`, `complete_share` and `weight`.
    hints: tuple[float, float, float]
    term_weights: _Numbers


class FamilyQuery(_Record, frozen=True, tag="family", dict=True):
    """All families of one round, in causal order. Create it with `build_family_query`."""

    # Families share most of their features, so each is listed once.
    features: Annotated[tuple[Feature, ...], Meta(max_length=MAX_FEATURE_COUNT)]
    packed_families: Annotated[tuple[PackedFamily, ...], Meta(max_length=MAX_FAMILY_COUNT)]
    # A round's price does not depend on its families.
    round: FamilyRound = "families"
    # Set for a fit only: what it takes of the allowance. It is part of the query id, and so of the noise key.
    price: Price | None = None
    # The tables get this share of the query's rho and of its floor share, and the families the rest.
    tables: Annotated[tuple[Table, ...], Meta(max_length=MAX_TABLE_COUNT)] = ()
    table_share: float = _NO_TABLE_SHARE
    # If not 0, a cohort with a larger released count sums the families over a sample of about this size.
    # Sites before release 0.10.0 refuse the field.
    max_record_count: int = 0

    def __post_init__(self) -> None:
        if not self.table_share:
            msgspec.structs.force_setattr(self, "table_share", _NO_TABLE_SHARE)
        for family in self.packed_families:
            if not all(
                0 <= index < len(self.features)
                for index in chain(family.outcome, family.filters, *family.terms)
            ):
                raise ValueError(f"a family has a feature index outside 0 to {len(self.features) - 1}")
            if not all(isinstance(self.features[index], Spline) for index in family.outcome[1:]):
                raise ValueError("a family's exposure must be a Spline")
            if not all(isinstance(self.features[index], Levels) for index in family.filters):
                raise ValueError("a family's filters must be Levels")

    @cached_property
    def canonical_encoding(self) -> bytes:
        """It takes milliseconds with the interpreter lock, and the answers of all sites quote one query."""
        return encode_canonical(self)

    @cached_property
    def families(self) -> tuple[Family, ...]:
        def get_features(indices: Iterable[int]) -> Any:
            return tuple(self.features[index] for index in indices)

        return tuple(
            Family(
                self.features[item.outcome[0]],
                tuple(map(get_features, item.terms)),
                item.link,
                item.coefficients,
                item.optional,
                next(iter(get_features(item.outcome[1:])), None),
                *item.hints,
                item.term_weights,
                get_features(item.filters),
            )
            for item in self.packed_families
        )


def build_family_query(
    families: Iterable[Family],
    round: FamilyRound = "families",
    price: Price | None = None,
    tables: Iterable[Table] = (),
    table_share: float = 0.0,
) -> FamilyQuery:
    """Every number becomes a float, so that the query has the same id before and after its transmission."""
    indices: dict[Feature, int] = {}

    def index_features(features: Iterable[Feature]) -> tuple[int, ...]:
        return tuple(indices.setdefault(feature, len(indices)) for feature in features)

    packed_families = tuple(
        PackedFamily(
            index_features(family.outcome_features),
            tuple(map(index_features, family.terms)),
            index_features(family.filters),
            family.link,
            tuple(map(float, family.coefficients)),
            tuple(family.optional),
            (float(family.residual_deviation), float(family.complete_share), float(family.weight)),
            tuple(map(float, family.term_weights)),
        )
        for family in families
    )
    features = msgspec.convert(msgspec.to_builtins(list(indices), enc_hook=float), tuple[Feature, ...])
    return FamilyQuery(
        features,
        packed_families,
        round,
        price and Price(float(price.rho), float(price.floor_share)),
        tuple(tables),
        float(table_share),
    )


def validate_family_query(dictionary: Dictionary, query: FamilyQuery) -> None:
    """Raise InputError unless `query` is well formed. It may name variables that `dictionary` lacks.

    A site keeps the dictionary of its export when the study gains a variable.
    """
    if (query.round == "fit") != (query.price is not None):
        raise InputError(f"a query of round {query.round!r} has price {query.price}; only a fit has a price")
    if query.price:
        _check_numbers("price.rho", (query.price.rho,), (1,), _MIN_PRICE)
        _check_numbers("price.floor_share", (query.price.floor_share,), (1,), _MIN_PRICE, 1)
    if query.max_record_count and (query.round == "fit" or query.max_record_count < MIN_SAMPLE_SIZE):
        raise InputError(
            f"a query of round {query.round!r} has max_record_count {query.max_record_count}; "
            f"expected 0, or at least {MIN_SAMPLE_SIZE} in a round of the plan"
        )
    # The floor's argument for a filter holds for one family.
    if (query.round, len(query.families)) != ("fit", 1):
        if any(family.filters for family in query.families):
            raise InputError("`filters` needs a query of round 'fit' with one family")
        if any(family.time_term_indices for family in query.families):
            raise InputError("a term of the exposure's variable needs a query of round 'fit' with one family")
    _validate_tables(dictionary, query)
    max_sum_count = MAX_FIT_SUM_COUNT if query.round == "fit" else MAX_SUM_COUNT
    sizes = {
        "families": (len(query.families), MAX_FAMILY_COUNT),
        "sums": (sum(family.size * (family.size + 3) // 2 + 2 for family in query.families), max_sum_count),
        "features": (len(query.features), MAX_FEATURE_COUNT),
        "triples of variables": (
            sum(
                math.comb(2 + len({item.variable for item in family.features}), 3)
                for family in query.families
            ),
            MAX_TRIPLE_COUNT,
        ),
    }
    for name, (count, limit) in sizes.items():
        if count > limit or not (count or query.tables):
            raise QuerySizeError(f"the family query has {count} {name}; expected 1 to {limit}")
    valid_features: dict[int, Feature] = {}
    for index, family in enumerate(query.families):
        try:
            validate_family(dictionary, family, valid_features)
        except InputError as error:
            raise InputError(f"family {index} (response {family.response.variable!r}): {error}") from None


def _validate_tables(dictionary: Dictionary, query: FamilyQuery) -> None:
    if query.tables and query.round == "fit":
        raise InputError("a query of round 'fit' cannot have `tables`")
    lower, upper = (_MIN_HINT, 1 - _MIN_HINT) if query.families else (1.0, 1.0)
    _check_numbers(
        "table_share", (query.table_share,), (1,), *((lower, upper) if query.tables else (0.0, 0.0))
    )
    for index, table in enumerate(query.tables):
        names, sizes = table.variables, table.level_counts
        if not 0 < len(names) == len(set(names)) == len(sizes) or min(sizes) < 2:
            raise InputError(
                f"table {index} has variables {names} and level_counts {sizes}; "
                "expected distinct variables, and a count of at least 2 for each"
            )
        if len(names) > MAX_TABLE_VARIABLE_COUNT:
            raise InputError(
                f"table {index} has {len(names)} variables; the limit is {MAX_TABLE_VARIABLE_COUNT}"
            )
        if table.cell_count > MAX_TABLE_CELL_COUNT:
            raise InputError(
                f"table {index} has {table.cell_count} cells; the limit is {MAX_TABLE_CELL_COUNT}"
            )
        for name, size in zip(names, sizes, strict=True):
            if (variable := dictionary.find_variable(name)) and len(variable.levels) != size:
                raise InputError(
                    f"table {index} has {size} levels of {name!r}; expected {len(variable.levels)}"
                )
    if (cell_count := sum(table.cell_count for table in query.tables)) > MAX_CELL_COUNT:
        raise QuerySizeError(f"the family query has {cell_count} cells; the limit is {MAX_CELL_COUNT}")


def validate_family(
    dictionary: Dictionary, family: Family, valid_features: dict[int, Feature] | None = None
) -> None:
    """`valid_features` has by `id` the features that passed under `dictionary`, and gains the new ones."""
    valid_features = {} if valid_features is None else valid_features
    for feature in family.features:
        if id(feature) not in valid_features:
            _validate_feature(dictionary, feature)
            valid_features[id(feature)] = feature
        if isinstance(feature, Missing) and feature.variable not in family.optional:
            raise InputError(f"variable {feature.variable!r} has a Missing feature, but is not in `optional`")
    filter_names = {item.variable for item in family.filters}
    if len(filter_names) < len(family.filters) or any(set(item.values) - {0, 1} for item in family.filters):
        raise InputError("`filters` must have distinct variables, and only the values 0 and 1")
    if len(family.terms) > MAX_TERM_COUNT:
        raise InputError(f"it has {len(family.terms)} terms; the limit is {MAX_TERM_COUNT}")
    outcome_names = {feature.variable for feature in family.outcome_features}
    time_indices = family.time_term_indices
    for index, term in enumerate(family.terms):
        names = [feature.variable for feature in term]
        if index + 1 in time_indices:
            has_coefficient = any(family.coefficients[index + 1 : index + 2])
            if not isinstance(term[0], Spline) or term[0].period or has_coefficient or family.optional:
                raise InputError(
                    f"term {index} has the exposure's variable; expected a Spline without a period, "
                    "a coefficient of 0, and an empty `optional`"
                )
        elif not 1 <= len(names) == len(set(names) - outcome_names) <= 2:
            raise InputError(f"term {index} has variables {names}; expected 1 or 2 distinct regressors")
    if unused := set(family.optional) - {feature.variable for term in family.terms for feature in term}:
        raise InputError(f"`optional` names {sorted(unused)}, which no term has")
    term_count = len(family.terms)
    _check_numbers("coefficients", family.coefficients, (0, 1 + term_count))
    _check_numbers("term_weights", family.term_weights, (0, term_count), _MIN_HINT, _MAX_WEIGHT)
    _check_numbers("weight", (family.weight,), (1,), _MIN_HINT, _MAX_WEIGHT)
    _check_numbers("residual_deviation", (family.residual_deviation,), (1,), _MIN_HINT, 1)
    _check_numbers("complete_share", (family.complete_share,), (1,), _MIN_HINT, 1)
    _validate_link(family)


def _validate_link(family: Family) -> None:
    response = family.response
    if family.link == "logit" and not (isinstance(response, Levels) and set(response.values) == {0, 1}):
        raise InputError("link 'logit' needs a Levels response whose values are 0 and 1")
    if family.exposure and (family.link != "log" or family.exposure.variable == response.variable):
        raise InputError("`exposure` needs link 'log', and a variable other than the response")
    if family.link == "log" and not all(
        isinstance(item, Levels | Spline) and min(item.values) >= 0 for item in family.outcome_features
    ):
        raise InputError("link 'log' needs a Levels or Spline response, and no negative value in the outcome")


def _validate_feature(dictionary: Dictionary, feature: Feature) -> None:
    label = f"{type(feature).__name__}({feature.variable!r})"
    variable = dictionary.find_variable(feature.variable)
    if variable and not isinstance(feature, Missing) and isinstance(feature, Levels) != variable.is_discrete:
        raise InputError(f"{label} does not apply to a variable of type {variable.type}")
    match feature:
        case Levels():
            level_count = len(variable.levels) if variable else max(len(feature.values), 2)
            _check_numbers(f"{label}.values", feature.values, (level_count,))
        case Curve():
            _check_numbers(f"{label}.loadings", feature.loadings, tuple(range(1, CURVE_BASIS_SIZE + 1)))
        case Spline():
            _check_numbers(f"{label}.values", feature.values, (len(feature.knots),))
            _check_numbers(f"{label}.knots", feature.knots, (len(feature.knots),), -1e38, 1e38)
            _check_numbers(f"{label}.period", (feature.period or 1.0,), (1,), 1e-12, 1e12)
            if len(feature.knots) < 2 or any(high - low < 1e-30 for low, high in pairwise(feature.knots)):
                raise InputError(f"{label}.knots must be 2 or more strictly ascending numbers")


def _check_numbers(
    name: str,
    values: tuple[float, ...],
    lengths: tuple[int, ...],
    lower: float = -MAX_MAGNITUDE,
    upper: float = MAX_MAGNITUDE,
) -> None:
    if len(values) not in lengths:
        raise InputError(f"{name} has {len(values)} values; expected {' or '.join(map(str, lengths))}")
    for value in values:
        if not lower <= value <= upper:
            raise InputError(f"{name} has the value {value}; expected {lower:g} to {upper:g}")
