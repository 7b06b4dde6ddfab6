"""The moment test of X independent of Y given Z, in plain NumPy. This is its specification.

A search runs `kernel/`, which tests compare with this file. `estimate_stratum` gives one cohort's partial
correlations, their variances and a bound on their bias. `combine_strata` turns those into the test's record,
and `verdicts.py` judges the record. The statistic is a generalised covariance measure (Shah and Peters,
Annals of Statistics 2020) with additive regressions, computed within each stratum.

    a, b   variables                      n      the stratum's records
    f, g   features                       n_ab   the records that have both a and b
    C      covariances of the features.   s_ab   the standard deviation of the privacy noise on a covariance
           One variable's are orthonormal G_f    the factor by which scaling f multiplied the noise's variance

A variable's primary features are its linear one, or all its level contrasts if it is categorical.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from fedcausal.independence.moment.covariances import DIAGONAL_NOISE_RATIO, Floats, Indices
from fedcausal.independence.moment.moments import ABSENT, Moments, SlotCounts
from fedcausal.independence.parameters import (
    CREDIBLE_Z,
    INTERACTION_WEIGHT,
    MIN_RESIDUAL_VARIANCE,
    NONLINEAR_RATIO,
    NOTABLE_Z,
    OUTLIER_RATIO,
    RIDGE_RATIO,
    SECOND_SITE_RATIO,
    SELECTION_WEIGHT,
    VARIANCE_TOLERANCE,
)
from fedcausal.independence.records import RECORD_DTYPE
from fedcausal.numerics.arithmetic import convert_chi_square_to_z

MAIN, NONLINEAR = 0, 1


class StratumEstimate(NamedTuple):
    """Arrays have the shape (slot of X, slot of Y). A cell that the stratum lacks has precision 0."""

    effects: Floats
    precisions: Floats
    # MAIN for two primary features, NONLINEAR for one, and 2 for none, which no statistic uses.
    groups: Indices
    # For MAIN and for NONLINEAR.
    bias_bounds: Floats
    record_count: float
    # Of the variance of the most precise main cell.
    noise_share: float


class Conditioners(NamedTuple):
    """The features of Z, in the order of their elimination."""

    features: Indices
    # C_ZZ, with a corrected diagonal.
    matrix: Floats
    # The part of that correction which only limits the noise.
    ridges: Floats


class Residuals(NamedTuple):
    """The residuals of one end's features, given Z. Each has variance 1, or is 0 if Z fixes the feature."""

    variable: int
    features: Indices
    # Shape (residual, feature of the stratum): residual i is the sum over f of weights[i, f] * feature f.
    weights: Floats
    # The same without the terms in Z.
    own_weights: Floats


def estimate_stratum(
    moments: Moments, slot_counts: SlotCounts, x: int, y: int, given: Sequence[int]
) -> StratumEstimate | None:
    """Return None if the stratum lacks a variable or a pair, or if Z fixes an end.

    `x`, `y` and `given` index the dictionary.
    Let u_i and v_j be the weights of the standardized residuals of X's feature i and Y's feature j, and w_i
    the part of u_i on feature i itself. Then cell (i, j) is the partial correlation

        r_ij = w_i' C v_j.

    Each entry of C is from the records that have its two variables, and has its own noise. To first order,

        var r_ij = 1 / n + sum_fg k_fg u_if^2 v_jg^2 (1 / n_ab - 1 / n + G_f G_g s_ab^2),

    where f belongs to a and g to b. k_fg is 2 if both are in Z, since C is symmetric, and otherwise 1.
    C counts a variable as 0 outside its subgroup, so results are scaled to the records with both ends.
    """
    positions = moments.positions[[x, y, *given]]
    inverse_counts = moments.inverse_counts.astype(np.float64)
    test_inverse_counts = inverse_counts[np.ix_(positions, positions)]
    if ABSENT in positions or not test_inverse_counts.all():
        return None
    # The ends' own variances do not enter a cell.
    test_inverse_counts[[0, 1], [0, 1]] = 0
    record_count = 1 / test_inverse_counts.max()

    conditioners = regularize_conditioners(moments, positions[2:])
    u, v = (
        compute_residuals(moments, conditioners, moments.positions[end], slot_counts.target[end])
        for end in (x, y)
    )
    owners = _list_owners(moments)
    is_given = np.isin(owners, positions[2:])
    if record_count <= is_given.sum() + len(u.features) + len(v.features) + 2:
        return None

    entry_inverse_counts, k = inverse_counts[np.ix_(owners, owners)], 1 + np.outer(is_given, is_given)
    sampling = np.maximum(entry_inverse_counts - 1 / moments.record_count, 0)
    noise = np.outer(moments.noise_gains, moments.noise_gains)
    noise *= moments.pair_noises[np.ix_(owners, owners)] ** 2
    noise_variances = u.weights**2 @ (k * noise) @ v.weights.T**2
    variances = 1 / moments.record_count + u.weights**2 @ (k * sampling) @ v.weights.T**2 + noise_variances

    is_secondary = [np.arange(slot_counts.target[end]) >= slot_counts.primary[end] for end in (x, y)]
    groups = is_secondary[0][:, None].astype(np.int64) + is_secondary[1]
    cells = np.ix_(moments.slots[u.features], moments.slots[v.features])
    effects, precisions, noise_shares = np.zeros((3, *groups.shape))
    shares = moments.pair_shares[np.ix_(positions[:2], positions[:2])].astype(np.float64)
    scale = np.sqrt(shares[0, 0] * shares[1, 1]) / shares[0, 1]
    correlations = u.own_weights @ moments.matrix @ v.weights.T
    effects[cells] = np.clip(scale * correlations / np.sqrt(1 + (scale**2 - 1) * correlations**2), -1, 1)
    precisions[cells] = np.outer(u.weights.any(axis=1), v.weights.any(axis=1)) / (scale**2 * variances)
    noise_shares[cells] = noise_variances / variances
    main_precisions = precisions * (groups == MAIN)
    if not main_precisions.any():
        return None
    bounds = scale * bound_bias(moments, conditioners, u, v, slot_counts.primary[[x, y]])
    noise_share = noise_shares.flat[main_precisions.argmax()]
    return StratumEstimate(effects, precisions, groups, bounds, record_count, noise_share)


def _list_owners(moments: Moments) -> Indices:
    return np.repeat(np.arange(len(moments.starts) - 1), np.diff(moments.starts))


def regress_feature(moments: Moments, conditioners: Conditioners, f: int) -> tuple[Floats, float, float]:
    """Return the coefficients beta = P C_Zf, with P = C_ZZ^-1, the residual variance, and its error.

    The noise on C_Zf seems to explain a part of f, which is added back:

        variance = 1 - C_fZ beta + G_f sum_g G_g s_ab^2 P_gg,
        error = DIAGONAL_NOISE_RATIO (G_f s_aa + sum_g beta_g^2 G_g s_ab)
                + 2 sqrt(sum_g beta_g^2 (2 / n_ab - 1 / n_aa - 1 / n_bb)).

    The last term is the disagreement between covariances that are from different records.
    """
    owners, z, inverse = _list_owners(moments), conditioners.features, np.linalg.inv(conditioners.matrix)
    a, b, gains, inverse_counts = owners[f], owners[z], moments.noise_gains, moments.inverse_counts
    betas, noises = inverse @ moments.matrix[z, f], moments.pair_noises[a].astype(np.float64)
    variance = moments.matrix[f, f] - betas @ moments.matrix[z, f]
    variance += gains[f] * (gains[z] * noises[b] ** 2) @ inverse.diagonal()
    mismatches = 2 * inverse_counts[a, b].astype(np.float64) - inverse_counts[a, a] - inverse_counts[b, b]
    error = DIAGONAL_NOISE_RATIO * (gains[f] * noises[a] + betas**2 @ (gains[z] * noises[b]))
    return betas, variance, error + 2 * np.sqrt(betas**2 @ mismatches.clip(0))


def regularize_conditioners(moments: Moments, given: Indices) -> Conditioners:
    """Regress each feature of Z on those before it. Those of the variable with the most features are first.

    The diagonal is set so that the feature's pivot is its residual variance. A ridge raises that to at least

        min(RIDGE_RATIO * error, 1 / 2) + 1e-4.
    """
    conditioners = Conditioners(np.empty(0, np.int64), np.empty((0, 0)), np.empty(0))
    for a in given[np.argsort(-np.diff(moments.starts)[given], kind="stable")]:
        for f in range(moments.starts[a], moments.starts[a + 1]):
            betas, variance, error = regress_feature(moments, conditioners, f)
            pivot = max(variance, min(RIDGE_RATIO * error, 0.5) + 1e-4)
            features, matrix, ridges = conditioners
            column = moments.matrix[features, f][:, None]
            matrix = np.block([[matrix, column], [column.T, pivot + betas @ column]])
            conditioners = Conditioners(np.append(features, f), matrix, np.append(ridges, pivot - variance))
    return conditioners


def compute_residuals(moments: Moments, conditioners: Conditioners, end: int, slot_count: int) -> Residuals:
    """Z fixes a feature if it leaves under MIN_RESIDUAL_VARIANCE, or under NOTABLE_Z times the error."""
    features = np.arange(moments.starts[end], moments.starts[end + 1])[:slot_count]
    weights, own_weights = np.zeros((2, len(features), len(moments.matrix)))
    for row, f in enumerate(features):
        betas, variance, error = regress_feature(moments, conditioners, f)
        if variance > max(NOTABLE_Z * error, MIN_RESIDUAL_VARIANCE):
            weights[row, f] = own_weights[row, f] = 1 / np.sqrt(variance)
            weights[row, conditioners.features] = -betas / np.sqrt(variance)
    return Residuals(end, features, weights, own_weights)


def bound_bias(
    moments: Moments, conditioners: Conditioners, u: Residuals, v: Residuals, primary_counts: Indices
) -> Floats:
    """Return, for each group, the effect that errors of the additive model could give under independence.

    Let E_a(W) = sum_i sum_(f of a) W_f u_if^2 be the energy of conditioner a in X, and F_a(W) that in Y. The
    sum is over primary features i for MAIN, and over all for NONLINEAR. U_f = 1 / P_ff is the variance of f
    that the rest of Z leaves, so E_a(U) does not grow where conditioners are collinear. With
    S_a = E_a(U) F_a(U), the bound adds

        omissions     sum_a sqrt(E_a(W) F_a(W)), with W = U * `Moments.tail_weights` + the ridge
        interactions  INTERACTION_WEIGHT min(K, 1) sqrt(sum_(a < b) sqrt(S_a S_b))
        selection     SELECTION_WEIGHT R sqrt(D_XY^2 + sum_a (D_Xa^2 F_a(U) + D_Ya^2 E_a(U)))

    D is `Moments.pair_shifts`, and c is `Moments.curvatures`. For MAIN, K = c_X c_Y and R = 1. For NONLINEAR,
    K = 1.5 (c_X [Y has polynomials] + c_Y [X has polynomials]) and R = NONLINEAR_RATIO.
    The form is a second-order expansion. Its weights are calibrated on simulations, so it is not a theorem.
    """
    x, y, z, shifts = u.variable, v.variable, conditioners.features, moments.pair_shifts.astype(np.float64)
    owners = _list_owners(moments)[z]
    given = np.unique(owners)
    x_curvature, y_curvature = moments.curvatures[[x, y]]
    has_polynomials = np.array([len(u.features), len(v.features)]) > primary_counts
    curvatures = x_curvature * y_curvature, 1.5 * has_polynomials @ [y_curvature, x_curvature]
    unique_variances = 1 / np.linalg.inv(conditioners.matrix).diagonal()
    kinds = np.array([unique_variances, unique_variances * moments.tail_weights[z] + conditioners.ridges])
    bounds = np.zeros(2)
    for group, (x_stop, y_stop) in ((MAIN, primary_counts), (NONLINEAR, (None, None))):
        x_energies = kinds * (u.weights[:x_stop, z] ** 2).sum(axis=0) @ (owners[:, None] == given)
        y_energies = kinds * (v.weights[:y_stop, z] ** 2).sum(axis=0) @ (owners[:, None] == given)
        products, omitted_products = x_energies * y_energies
        interactions = np.triu(np.sqrt(np.outer(products, products)), 1).sum()
        selection = shifts[x, y] ** 2 + shifts[x, given] ** 2 @ y_energies[0]
        selection += shifts[y, given] ** 2 @ x_energies[0]
        bounds[group] = (
            np.sqrt(omitted_products).sum()
            + INTERACTION_WEIGHT * min(curvatures[group], 1) * np.sqrt(interactions)
            + SELECTION_WEIGHT * (NONLINEAR_RATIO if group == NONLINEAR else 1) * np.sqrt(selection)
        )
    return bounds


class Group(NamedTuple):
    """One group's cells r and precisions p, of shape (stratum, cell), and each stratum's bias bound."""

    effects: Floats
    precisions: Floats
    bias_bounds: Floats

    def select_strata(self, is_selected: np.ndarray) -> "Group":
        return Group._make(column[is_selected] for column in self)

    @property
    def chi_squares(self) -> Floats:
        """Q_k = sum_c p_kc r_kc^2, for stratum k."""
        return (self.precisions * self.effects**2).sum(axis=1)

    @property
    def cell_counts(self) -> Indices:
        """d_k, the degrees of freedom of Q_k."""
        return np.count_nonzero(self.precisions, axis=1)

    @property
    def weights(self) -> Floats:
        """w_k, the mean precision of the stratum's cells."""
        return self.precisions.sum(axis=1) / np.maximum(self.cell_counts, 1)

    def pool_cells(self) -> tuple[Floats, Floats]:
        """Return each cell's mean m_c = sum_k p_kc r_kc / p_c, and its precision p_c = sum_k p_kc."""
        precisions = self.precisions.sum(axis=0)
        return (self.precisions * self.effects).sum(axis=0) / np.maximum(precisions, 1e-300), precisions


class Statistic(NamedTuple):
    effect: float = 0.0
    z_score: float = 0.0
    standard_error: float = 1.0
    bias_bound: float = 0.0


def compute_common_statistic(group: Group) -> Statistic:
    """The fixed-effect statistic Q = sum_c p_c m_c^2, on d degrees of freedom, for d pooled cells.

    With Q' = Q - VARIANCE_TOLERANCE (d - 1), the effect is sqrt((Q' - d + 1) / p). Here p is the mean of
    the p_c, weighted by their terms of Q. For one cell the effect is |m|.
    """
    means, precisions = group.pool_cells()
    terms, count = precisions * means**2, np.count_nonzero(precisions)
    if not count:
        return Statistic()
    net_chi_square = terms.sum() - VARIANCE_TOLERANCE * (count - 1)
    return Statistic(
        effect=np.sqrt(max(net_chi_square - count + 1, 0) * terms.sum() / max(terms @ precisions, 1e-100)),
        z_score=convert_chi_square_to_z(net_chi_square, float(count)),
        standard_error=np.sqrt(count**1.5 / precisions.sum()),
        bias_bound=np.average(group.bias_bounds, weights=group.weights),
    )


def compute_sign_free_statistic(group: Group) -> Statistic:
    """The statistic S = sum_k w_k (Q_k - (1 + VARIANCE_TOLERANCE) d_k), for effects that cancel.

    With c_j = sum_k w_k^j d_k, the sum S c_2 / c_3 + d has the first three cumulants of a chi-square on
    d = c_2^3 / c_3^2 degrees of freedom (Pearson, Biometrika 1959). The effect is sqrt(S / sum_k w_k p_k),
    where p_k is the mean of the stratum's p_kc, weighted by their terms of Q_k.
    """
    weights, counts = group.weights, group.cell_counts
    excess = weights @ (group.chi_squares - (1 + VARIANCE_TOLERANCE) * counts)
    if np.count_nonzero(counts) < 2 or excess <= 0:
        return Statistic()
    second, third = weights**2 @ counts, weights**3 @ counts
    count = second**3 / third**2
    precisions = ((group.precisions * group.effects) ** 2).sum(axis=1) / np.maximum(group.chi_squares, 1e-100)
    return Statistic(
        effect=np.sqrt(excess / (weights @ precisions)),
        z_score=convert_chi_square_to_z(excess * second / third + count, count),
        standard_error=float(np.sqrt(np.sqrt(second) / (weights @ weights))),
        bias_bound=np.sqrt(np.average(group.bias_bounds**2, weights=weights**2)),
    )


def select_statistic(groups: Sequence[Group]) -> tuple[int, Statistic]:
    """Return the index in `COMPONENT_NAMES` of the strongest of the four statistics, and that statistic.

    The strongest has the greatest lower bound at CREDIBLE_Z, net of the bias bound. If none is positive,
    it has the greatest net z-score. Without a notable statistic, it is the common one of the main group.
    """

    def rate_statistic(statistic: Statistic) -> float:
        effect, z_score, _, bias_bound = statistic
        if z_score <= NOTABLE_Z or effect <= bias_bound:
            return 0.0
        lower_bound = effect * (1 - CREDIBLE_Z / z_score) - bias_bound
        return CREDIBLE_Z + lower_bound if lower_bound > 0 else z_score * (1 - bias_bound / effect)

    functions = compute_common_statistic, compute_sign_free_statistic
    statistics = [compute(group) for group in groups for compute in functions]
    return max(enumerate(statistics), key=lambda item: rate_statistic(item[1]))


def find_outlying_site(group: Group, sites: Indices) -> tuple[int, float] | None:
    """Return the site with the greatest sum of Q_k - d_k, and its effect e, if the other sites contradict it.

    They do if all of these hold:

    1. They could see e, at NOTABLE_Z, even without the most precise of them.
    2. The slope of their pooled cells on the site's is under OUTLIER_RATIO, by two standard errors.
    3. None of their strata shows SECOND_SITE_RATIO * e by itself, beyond its bias bound.
    """
    excesses, weights = (
        np.bincount(sites, item) for item in (group.chi_squares - group.cell_counts, group.weights)
    )
    site = int(excesses.argmax())
    if excesses[site] <= 0:
        return None
    effect, other_weights = np.sqrt(excesses[site] / weights[site]), np.delete(weights, site)
    own, others = group.select_strata(sites == site), group.select_strata(sites != site)
    remaining_weight = other_weights.sum() - other_weights.max()
    has_power = effect**2 * remaining_weight > NOTABLE_Z**2 * np.sqrt(max(own.cell_counts[-1], 1))

    has_second_site = (measure_shown_effects(group)[sites != site] > SECOND_SITE_RATIO * effect).any()
    return (site, effect) if has_power and is_contradicted(own, others) and not has_second_site else None


def is_contradicted(own: Group, others: Group) -> bool:
    (own_means, own_precisions), (means, precisions) = own.pool_cells(), others.pool_cells()
    is_own = own_precisions > 0
    squared_norm = (own_means[is_own] ** 2 - 1 / own_precisions[is_own]) @ precisions[is_own]
    product, variance = own_means * means @ precisions, own_means**2 @ precisions
    return bool(abs(product) + 2 * np.sqrt(variance) < OUTLIER_RATIO * squared_norm)


def measure_shown_effects(group: Group) -> Floats:
    """Return the effect that each stratum shows by itself beyond its bias bound, or 0 unless notable."""
    effects = np.zeros(len(group.effects))
    min_z_score = NOTABLE_Z + 0.25 * np.sqrt(max(len(effects) - 3, 0))
    rows = zip(group.chi_squares, group.cell_counts, group.weights, group.bias_bounds, strict=True)
    for row, (chi_square, count, weight, bias_bound) in enumerate(rows):
        if chi_square > count > 0:
            effect = np.sqrt((chi_square - count) / weight)
            z_score = convert_chi_square_to_z(chi_square - VARIANCE_TOLERANCE * (count - 1), float(count))
            if effect > bias_bound and z_score * (1 - bias_bound / effect) > min_z_score:
                effects[row] = effect - bias_bound
    return effects


def discount_minority(
    groups: Sequence[Group], sites: Indices, component: int, overall: Statistic
) -> tuple[int, Statistic]:
    """Return the statistic of the sites that show a credible effect, if they are at most half of the sites.

    The other sites must contradict it, and together show under SECOND_SITE_RATIO of it. Equipment or referral
    could then explain it as well as an edge, so its bias bound is the whole effect.
    """
    strongest = groups[component // 2]
    is_shown = np.isin(sites, sites[measure_shown_effects(strongest) > SECOND_SITE_RATIO * overall.effect])
    if (
        overall.effect * (1 - CREDIBLE_Z / overall.z_score) <= overall.bias_bound
        or 2 * len(set(sites[is_shown])) > len(set(sites))
        or not is_contradicted(strongest.select_strata(is_shown), strongest.select_strata(~is_shown))
    ):
        return component, overall
    (index, shown), (_, others) = (
        select_statistic([group.select_strata(part) for group in groups]) for part in (is_shown, ~is_shown)
    )
    if others.z_score > NOTABLE_Z and others.effect - others.bias_bound > SECOND_SITE_RATIO * shown.effect:
        return component, overall
    return index, shown._replace(bias_bound=min(shown.effect, 1))


def measure_heterogeneity(group: Group) -> float:
    """Return the share of sum_k (Q_k - d_k) that lies between the strata, if Cochran's Q is notable."""
    means, precisions = group.pool_cells()
    chi_square, count = group.chi_squares.sum(), group.cell_counts.sum()
    between, between_count = chi_square - precisions @ means**2, float(count - np.count_nonzero(precisions))
    if between_count < 1 or convert_chi_square_to_z(between, between_count) < NOTABLE_Z:
        return 0.0
    return min((between - between_count) / max(chi_square - count, 1), 1)


def combine_strata(estimates: Sequence[StratumEstimate | None], stratum_sites: Sequence[int]) -> np.void:
    """Return the record of a test. The shared effect excludes an outlying site if that at least halves it."""
    record, strata = np.zeros(1, RECORD_DTYPE)[0], [item for item in estimates if item]
    if not strata:
        return record
    sites = np.array([site for site, item in zip(stratum_sites, estimates, strict=True) if item])
    groups = [
        Group(
            np.array([item.effects[item.groups == group] for item in strata]),
            np.array([item.precisions[item.groups == group] for item in strata]),
            np.array([item.bias_bounds[group] for item in strata]),
        )
        for group in (MAIN, NONLINEAR)
    ]
    component, overall = select_statistic(groups)
    main, strongest, shared = groups[MAIN], groups[component // 2], overall
    if overall.z_score > NOTABLE_Z and len(set(sites)) > 1:
        record["heterogeneity"] = measure_heterogeneity(strongest)
        if main.effects.shape[1] == 1:
            margins = main.bias_bounds[:, None] + CREDIBLE_Z / np.sqrt(main.precisions)
            record["has_opposite_signs"] = (main.effects > margins).any() and (main.effects < -margins).any()
        if outlier := find_outlying_site(strongest, sites):
            index, others = select_statistic([group.select_strata(sites != outlier[0]) for group in groups])
            if others.effect - others.bias_bound < OUTLIER_RATIO * outlier[1]:
                component, shared = index, others
        if shared is overall:
            component, shared = discount_minority(groups, sites, component, overall)
    record["effect"], record["z_score"] = min(shared.effect, 1), shared.z_score
    record["standard_error"], record["misfit"] = shared.standard_error, shared.bias_bound
    record["all_sites_effect"] = max(min(overall.effect, 1) - overall.bias_bound, 0)
    record["all_sites_z_score"], record["component"] = overall.z_score, component
    record["site_count"], record["record_count"] = len(set(sites)), sum(item.record_count for item in strata)
    record["noise_share"] = np.average([item.noise_share for item in strata], weights=main.weights)
    return record
