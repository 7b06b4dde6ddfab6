"""Builds the families of a regression: their terms, their coefficients and their shares of the noise."""

import math
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence, Set
from functools import partial
from itertools import chain, combinations, product

import numpy as np
from msgspec.structs import replace

from fedcausal.discovery.skeleton.start_values import estimate_coefficients
from fedcausal.independence.family import parameters
from fedcausal.independence.family.design import Regression
from fedcausal.independence.family.statistic import FamilyFit
from fedcausal.independence.family.terms import (
    MASK_POSITION,
    FeatureId,
    IndexedFamily,
    Term,
    is_strong_product,
)
from fedcausal.independence.moment.summary import Summary
from fedcausal.independence.moment.surrogate import compute_covariances, measure_correlation_norm
from fedcausal.numerics.linear_algebra import multiply
from fedcausal.protocol.family_queries import MAX_MAGNITUDE, MAX_TERM_COUNT, Family, Feature, Missing
from fedcausal.queries.family.person_time import build_rate_family

# The relative precision of a quadratic, of a cubic, and of any higher polynomial or product.
_ADJUSTING_WEIGHTS = (0.6, 0.45, 0.4)
# The features of one variable that enter products.
_MAX_FACTOR_COUNT = 3
# Of the further products of the members whose effects differ grossly between the sites.
_MAX_DISCORDANT_TERM_COUNT = 15
# An edge with this many common causes adds their products to its family, which gets up to the second number.
_MIN_SHARED_COUNT, _MAX_SHARED_PAIR_COUNT = 4, 10
_MIN_CAUSE_CORRELATION = 0.02


def list_responses(summary: Summary, child: int) -> list[FeatureId]:
    """A categorical child has one family for each of its first pooled directions."""
    count = len(summary.list_rows([child])) if summary.is_categorical(child) else 1
    return [FeatureId(child, position) for position in range(min(count, parameters.MAX_RESPONSE_COUNT))]


def find_strong_pairs(
    fits: Iterable[FamilyFit], min_effect: float = parameters.MIN_STRONG_PRODUCT
) -> set[frozenset[int]]:
    """Return the pairs of variables whose product has a significant effect in one of `fits`."""
    return {
        frozenset(feature.variable for feature in term)
        for fit in fits
        for term, effect in fit.term_effects.items()
        if len(term) == 2 and abs(effect) > min_effect
    }


def list_shared_pairs(
    summary: Summary, regression: Regression, parents: Mapping[int, frozenset[int]]
) -> list[tuple[int, int]]:
    """Return pairs of the common causes of an edge that has many, those with the most effects first.

    The product of any two can give that edge, and those with the largest main effects are only a few of them.
    """
    child = regression.child
    # A member without a correlation only cancels the path through another.
    causes = {
        item
        for item in regression.members
        if measure_correlation_norm(summary, item, child, frozenset(), None) > _MIN_CAUSE_CORRELATION
    }
    shared = (parents[x] & causes for x in parents.get(child, frozenset()) & regression.variables)
    groups = (sorted(item) for item in shared if len(item) >= _MIN_SHARED_COUNT)
    pairs = {pair for item in groups for pair in _list_factor_pairs(summary, item)}
    if not pairs or regression.is_challenge:
        return []
    counts = Counter(chain.from_iterable(parents.values()))
    return sorted(pairs, key=lambda pair: (-counts[pair[0]] * counts[pair[1]], pair))[:_MAX_SHARED_PAIR_COUNT]


def build_family(
    summary: Summary,
    regression: Regression,
    response: FeatureId,
    earlier_fits: Sequence[FamilyFit],
    strong_pairs: Set[frozenset[int]],
    expected_noise: float,
    shared_pairs: Sequence[tuple[int, int]] = (),
) -> IndexedFamily:
    """`strong_pairs` is from `find_strong_pairs`. `expected_noise` is about the deviation of the noise on a
    site's standardized score in this round. `shared_pairs` is from `list_shared_pairs`.
    """
    child, names, shares = regression.child, summary.dictionary.names, summary.subgroup_shares
    # A binary selector is constant in its subgroup.
    members = frozenset(
        item
        for item in regression.members
        if item != summary.selectors.get(child) or not summary.is_binary(item)
    )
    optional = (members | regression.tested) - regression.required
    coefficients = estimate_coefficients(summary, response, members, earlier_fits)

    is_holder = summary.is_held[:, [child, *regression.required]].all(axis=1)
    row_count = max(summary.estimate_row_count({child, *regression.required}) * shares[child, child], 1.0)
    complete_share = float(np.clip(row_count / max(float(summary.row_counts[is_holder].sum()), 1), 0.05, 1))
    noise_error = expected_noise * np.sqrt(is_holder.sum() * complete_share) / row_count
    weight = float(np.clip(noise_error / regression.target_error, parameters.MIN_FAMILY_WEIGHT, 1))

    strengths = dict.fromkeys(sorted(members), 0.0)
    for term, value in coefficients.items():
        if len(term) == 1:
            strengths[term[0].variable] += value**2 * shares[child, term[0].variable]
    is_detailed = noise_error < parameters.MAX_DETAILED_ERROR * weight
    known_pairs = dict.fromkeys(find_strong_pairs(earlier_fits, 0.0), 1) | dict.fromkeys(strong_pairs, 2)
    weights = _choose_main_terms(summary, regression.tested, members, is_detailed)
    weights |= _choose_products(summary, child, strengths, known_pairs, is_detailed)
    weights |= dict.fromkeys(_list_discordant_products(summary, child, strengths), _ADJUSTING_WEIGHTS[2])
    for a, b in (*sorted(regression.screened_products), *shared_pairs):
        if all((FeatureId(item, 0),) in weights for item in (a, b)):
            weights.setdefault((FeatureId(a, 0), FeatureId(b, 0)), _ADJUSTING_WEIGHTS[2])
    for first, second in [term for term in weights if is_strong_product(term, coefficients.get(term, 0.0))]:
        for term in (first._replace(position=1), second), (first, second._replace(position=1)):
            if all(position < len(summary.bases[variable].features) for variable, position in term):
                weights[term] = _ADJUSTING_WEIGHTS[2]
    masks = _choose_masks(summary, regression, optional)
    mask_terms = [(FeatureId(variable, MASK_POSITION),) for variable in sorted(set(masks.values()))]
    kept = set(sorted(weights, key=partial(_rank_term, summary))[: MAX_TERM_COUNT - len(mask_terms)])
    weights = {term: value for term, value in weights.items() if term in kept} | dict.fromkeys(
        mask_terms, _ADJUSTING_WEIGHTS[0]
    )
    # A query's `optional` must have the variable of each mask, and no variable without a term.
    optional &= {feature.variable for term in weights for feature in term}
    largest_shares = summary.observed_shares[[child, *regression.required]].max(axis=0)

    def get_feature(variable: int, position: int) -> Feature:
        if position == MASK_POSITION:
            return Missing(names[variable])
        return summary.bases[variable].features[position]

    variance = compute_covariances(
        summary.get_matrix(child),
        [summary.correlations.starts[child] + response.position],
        summary.list_rows(sorted(members)),
    )[0, 0]
    query = Family(
        response=summary.get_response(response),
        terms=tuple(tuple(get_feature(*feature) for feature in term) for term in weights),
        link="logit" if summary.is_binary(child) else "identity",
        coefficients=tuple(_round_coefficient(coefficients.get(term, 0.0)) for term in ((), *weights)),
        optional=tuple(
            names[item]
            for item in sorted(optional)
            if item in masks or largest_shares[item] < parameters.MIN_COMPLETE_SHARE
        ),
        residual_deviation=round(float(np.clip(np.sqrt(max(variance, 0)), 0.2, 1)), 3),
        complete_share=round(complete_share, 3),
        weight=round(weight, 3),
        term_weights=tuple(weights.values()),
    )
    if summary.has_follow_up(child) and (follow_up := summary.dictionary.get_follow_up(names[child])):
        max_count = None if summary.is_binary(child) else min(summary.bases[child].max_outcome, MAX_MAGNITUDE)
        rate = build_rate_family(follow_up, (), max_count)
        query = replace(query, response=rate.response, link=rate.link, exposure=rate.exposure)
    terms = ((), *weights)
    mask_indices = {
        variable: terms.index((FeatureId(owner, MASK_POSITION),)) for variable, owner in masks.items()
    }
    return IndexedFamily(
        query, response, regression.required, terms, mask_indices, dict(enumerate(summary.bases))
    )


def _rank_term(summary: Summary, term: Term) -> tuple[int, int]:
    """A family with too many terms keeps main features and contrasts, then products, then low degrees."""
    position = max(feature.position for feature in term)
    if len(term) > 1:
        return (2, 0) if position else (1, 0)
    if (basis := summary.bases[term[0].variable]).is_irregular:
        return 0, position
    degree = position - basis.main_count + 2
    return (0, position) if degree < 2 else (2, degree - 2)


def _choose_main_terms(
    summary: Summary, tested: frozenset[int], members: frozenset[int], is_detailed: bool
) -> dict[Term, float]:
    """Return the weight of each term with one factor."""
    weights: dict[Term, float] = {}
    for variable in sorted(tested | members):
        basis, count = summary.bases[variable], len(summary.list_rows([variable]))
        if variable in members and is_detailed:
            count = len(basis.features) if count > 1 else basis.tested_count + 1
        elif variable in members or summary.is_categorical(variable):
            count = basis.tested_count
        for position in range(min(count, len(basis.features))):
            weights[FeatureId(variable, position),] = (
                min(1.0, 2 / math.sqrt(basis.main_count))
                if position < basis.main_count
                else _ADJUSTING_WEIGHTS[min(position - basis.main_count, 2)]
            )
    return weights


def _choose_products(
    summary: Summary,
    child: int,
    strengths: Mapping[int, float],
    known_pairs: Mapping[frozenset[int], int],
    is_detailed: bool,
) -> dict[Term, float]:
    """`strengths` has the variance that each member adds to the predictor. `known_pairs` come first, by
    their priority.

    Other effects of a product can take over the strength of its factors. So one product each is chosen by
    the members' own correlations, with the child and with all variables.
    """
    starts, matrix, _ = summary.correlations
    pairs = _list_factor_pairs(summary, strengths)
    pairs.sort(key=lambda pair: -strengths[pair[0]] * strengths[pair[1]])
    squares = {item: matrix[starts[item], starts[:-1]] ** 2 for item in strengths}
    selected = pairs[:1]
    for sizes in (
        {item: row.sum() - 1 for item, row in squares.items()},
        {item: row[child] for item, row in squares.items()},
    ):
        # The product of two close correlates is nearly a sum of their squares.
        ranks = {(a, b): sizes[a] * sizes[b] * ((1 - np.sqrt(squares[a][b])) ** 2) ** 2 for a, b in pairs}
        selected += sorted(ranks, key=ranks.__getitem__)[-1:]
    selected = sorted(dict.fromkeys(selected + pairs), key=lambda pair: -known_pairs.get(frozenset(pair), 0))
    weights: dict[Term, float] = {}
    for first, second in selected[: parameters.PRODUCT_COUNT // (1 if is_detailed else 2)]:
        # The levels of two discrete variables can interact in any pattern.
        is_table = all(summary.dictionary.variables[item].is_discrete for item in (first, second))
        counts = [
            min(summary.bases[item].tested_count, _MAX_FACTOR_COUNT) if is_table and is_detailed else 1
            for item in (first, second)
        ]
        for row, column in product(*map(range, counts)):
            weights[FeatureId(first, row), FeatureId(second, column)] = _ADJUSTING_WEIGHTS[2]
    return weights


def _list_discordant_products(summary: Summary, child: int, strengths: Mapping[int, float]) -> list[Term]:
    """Return the products of the members whose effects on `child` cancel between the sites.

    `strengths` understates such a member, and no single contrast of it fits every site.
    """
    variances = {
        item: (summary.get_site_deviation(item, child) / summary.deviations[child]) ** 2 for item in strengths
    }
    sizes = {item: value + variances[item] for item, value in strengths.items()}
    pairs = [pair for pair in _list_factor_pairs(summary, strengths) if any(map(variances.get, pair))]
    terms: list[Term] = []
    for pair in sorted(pairs, key=lambda pair: -sizes[pair[0]] * sizes[pair[1]])[: parameters.PRODUCT_COUNT]:
        own = list_discordant_terms(summary, child, *pair)
        if len(terms) + len(own) <= _MAX_DISCORDANT_TERM_COUNT:
            terms += own
    return terms


def list_discordant_terms(summary: Summary, child: int, first: int, second: int) -> list[Term]:
    """Return the products of two members, with every contrast of one whose effects on `child` cancel."""
    pair = sorted((first, second))
    counts = (
        summary.bases[item].main_count
        if summary.get_site_deviation(item, child) and summary.is_categorical(item)
        else 1
        for item in pair
    )
    return [tuple(map(FeatureId, pair, positions)) for positions in product(*map(range, counts))]


def _list_factor_pairs(summary: Summary, members: Iterable[int]) -> list[tuple[int, int]]:
    """The product of a subgroup's variable and its selector is that variable."""
    return [
        (a, b)
        for a, b in combinations(members, 2)
        if summary.selectors.get(a) != b and summary.selectors.get(b) != a
    ]


def _choose_masks(summary: Summary, regression: Regression, optional: frozenset[int]) -> dict[int, int]:
    """Return, for each of `optional` that complete cases can lack, the variable whose mask it shares."""
    counts, masks = summary.pair_counts, dict[int, int]()
    others = [regression.child, *regression.required]
    for variable in sorted(optional):
        own_counts = multiply(summary.is_held[:, variable], counts[:, others, others])
        if (counts[:, others, variable].sum(axis=0) < parameters.MIN_COMPLETE_SHARE * own_counts).all():
            is_equal = (
                np.minimum(summary.observed_shares[variable], summary.observed_shares[:, variable])
                > parameters.MIN_COMPLETE_SHARE
            )
            masks[variable] = next((owner for owner in masks.values() if is_equal[owner]), variable)
    return masks


def _round_coefficient(value: float) -> float:
    """One site's absurd answer must not give a query that every site refuses."""
    return 0.0 if math.isnan(value) else round(min(max(float(value), -MAX_MAGNITUDE), MAX_MAGNITUDE), 5)
