"""A family adjusts only in part for a discordant variable's product, because it damps each site's slope.

Its lack of fit is measured in the pool, where those slopes cancel. So the product's whole path counts as a
possible bias, in any test but a table.
"""

import math
from collections import defaultdict
from collections.abc import Iterator

from fedcausal.discovery.checks.finding import Finding, UnresolvedReason
from fedcausal.discovery.checks.missing_families import list_common_causes
from fedcausal.discovery.checks.set_search import list_joined_tests
from fedcausal.discovery.skeleton.evidence import Evidence
from fedcausal.discovery.skeleton.families import list_discordant_terms
from fedcausal.independence.family.verdicts import Test, TestKey

# A family of one end must have the products with this many of the pair's strongest other common causes.
_MAX_PARTNER_COUNT = 2
# The bias, as a multiple of the product of the measured effects. Other effects among a family's members
# absorb part of those, and a test's scale is that of the residuals.
_BIAS_RATIO = 4.0
# Without any measured product, one is taken to have this multiple of the variable's main effect.
_PRODUCT_RATIO = 1.5

# By child and discordant variable, and then by the other factor: the effect of their product.
_ProductEffects = defaultdict[tuple[int, int], dict[int, float]]


def check_discordant_causes(evidence: Evidence) -> Iterator[Finding[TestKey]]:
    """Both ends depend on a discordant variable, whose products could give their dependence."""
    summary, (is_linked, _, is_excluded) = evidence.summary, evidence.neighbourhoods
    if not summary.site_deviations:
        return
    effects = _measure_products(evidence)
    for edge in list_joined_tests(evidence):
        x, y = edge.key.pair
        for cause, deviations in summary.site_deviations.items():
            if (
                all(
                    deviations[end] and is_linked[cause, end] and not is_excluded[cause, end]
                    for end in (x, y)
                )
                and not (cause in edge.key.given and evidence.tester.is_table_test(edge.key))
                and abs(edge.effect) < _bound_bias(evidence, edge, cause, effects)
            ):
                yield Finding((x, y), UnresolvedReason.INTERACTION, (edge.key,), cause)


def _measure_products(evidence: Evidence) -> _ProductEffects:
    """Return the largest effect in the families that have a product with every contrast."""
    summary, tester, products = evidence.summary, evidence.tester, _ProductEffects(dict)
    for index, regression in tester.regressions.items():
        for cause in sorted(regression.members & summary.site_deviations.keys()):
            effects, own = tester.get_term_effects(index), products[regression.child, cause]
            for partner in sorted(regression.members - {cause}):
                terms = list_discordant_terms(summary, regression.child, cause, partner)
                if all(term in effects for term in terms):
                    effect = math.sqrt(math.fsum(effects[term] * effects[term] for term in terms))
                    own[partner] = max(own.get(partner, 0.0), effect)
    return products


def _bound_bias(evidence: Evidence, edge: Test, cause: int, effects: _ProductEffects) -> float:
    """An end whose families lack a product is taken to depend on it as much as the other end does.

    If both lack one, it is taken to be as large as the largest measured product of `cause`.
    """
    first, second = (effects[end, cause] for end in edge.key.pair)
    partners = (first.keys() | second.keys()) - set(edge.key.pair)
    causes = [item for item in list_common_causes(evidence, edge) if item != cause]
    paths = [(second | first)[item] * (first | second)[item] for item in partners]
    if not partners.issuperset(causes[:_MAX_PARTNER_COUNT]):
        measured = [value for key, own in effects.items() if key[1] == cause for value in own.values()]
        deviations = evidence.summary.site_deviations[cause][list(edge.key.pair)]
        largest = max(measured, default=_PRODUCT_RATIO * float(deviations.max()))
        paths.append(largest * largest)
    return _BIAS_RATIO * math.fsum(paths)
