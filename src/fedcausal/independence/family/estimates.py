"""The estimates of family tests as arrays, and their combination across cohorts and sites."""

from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.independence.moment.covariances import Floats, Indices


class Estimate(NamedTuple):
    """One row of `Estimates`, with only the strata that contribute."""

    position: int
    effect: float
    error: float
    noise_error: float
    lack_of_fit: float
    slope_ratio: float
    site_effects: Floats
    site_errors: Floats
    strata: Indices
    record_counts: Floats


class Estimates(NamedTuple):
    """Each row is the effect of one feature, on the scale of a partial correlation."""

    positions: Indices
    effects: Floats
    # The standard error from sampling, noise and differences between sites, and that from the noise alone.
    errors: Floats
    noise_errors: Floats
    misfits: Floats
    # The regression coefficient for each unit of `effects`.
    slope_ratios: Floats
    # One column for each stratum, or for each site. All three are 0 in a column without an estimate.
    site_effects: Floats
    site_precisions: Floats
    record_counts: Floats

    @property
    def site_counts(self) -> Indices:
        return np.count_nonzero(self.site_precisions, axis=1)

    def select_rows(self, rows: Indices | NDArray[np.bool_]) -> "Estimates":
        return Estimates._make(column[rows] for column in self)

    def store_rows(self, rows: Indices, others: "Estimates") -> None:
        for column, values in zip(self, others, strict=True):
            column[rows] = values

    def select_sites(self, is_kept: NDArray[np.bool_]) -> "Estimates":
        """Return the estimates of some columns, with the same lack of fit. Each row must keep one."""
        site_effects, precisions = self.site_effects * is_kept, self.site_precisions * is_kept
        effects, errors = pool_effects(site_effects, precisions)
        return self._replace(
            effects=effects,
            errors=errors,
            noise_errors=self.noise_errors
            * np.sqrt(sum_columns(self.site_precisions) / sum_columns(precisions)),
            site_effects=site_effects,
            site_precisions=precisions,
            record_counts=self.record_counts * is_kept,
        )

    def remove_columns(self, is_removed: NDArray[np.bool_]) -> None:
        """Apply `select_sites` in place, to the rows in which `is_removed` has a column with an estimate."""
        if len(rows := np.flatnonzero((is_removed & (self.site_precisions > 0)).any(axis=1))):
            self.store_rows(rows, self.select_rows(rows).select_sites(~is_removed[rows]))

    def omit_sites(self, columns: Indices) -> "Estimates":
        """`columns` has one for each row."""
        return self.select_sites(np.arange(self.site_effects.shape[1]) != columns[:, None])

    def group_by_site(self, site_indices: Indices) -> "Estimates":
        """Return one column for each site. `site_indices` has that of each stratum, ascending from 0."""
        starts = np.flatnonzero(np.diff(site_indices, prepend=-1))
        if len(starts) == len(site_indices):
            return self
        sums, precisions, record_counts = (
            np.add.reduceat(values, starts, axis=1)
            for values in (self.site_precisions * self.site_effects, self.site_precisions, self.record_counts)
        )
        site_effects = sums / np.where(precisions > 0, precisions, 1)
        return self._replace(
            site_effects=site_effects, site_precisions=precisions, record_counts=record_counts
        )


def stack_estimates(items: Sequence[Estimate], stratum_count: int) -> Estimates:
    positions, *figures = np.array([item[:6] for item in items]).reshape(-1, 6).T
    site_values = np.zeros((3, len(items), stratum_count))
    for row, item in enumerate(items):
        site_values[:, row, item.strata] = item.site_effects, 1 / item.site_errors**2, item.record_counts
    return Estimates._make([positions.astype(np.int64), *figures, *site_values])


def concatenate_estimates(parts: Sequence[Estimates]) -> Estimates:
    return Estimates._make(map(np.concatenate, zip(*parts, strict=True)))


def merge_estimates(estimates: Estimates) -> Estimates:
    """Pool into one row the estimates of one feature from disjoint cohorts with different plans."""
    precisions = 1 / estimates.errors**2
    shares, first = precisions / precisions.sum(), estimates.select_rows(np.zeros(1, np.int64))
    effects, errors = pool_effects(estimates.effects[None], precisions[None])
    return first._replace(
        effects=effects,
        errors=errors,
        noise_errors=np.sqrt(((shares * estimates.noise_errors) ** 2).sum(keepdims=True)),
        misfits=(shares * estimates.misfits).sum(keepdims=True),
        site_effects=estimates.site_effects.sum(axis=0, keepdims=True),
        site_precisions=estimates.site_precisions.sum(axis=0, keepdims=True),
        record_counts=estimates.record_counts.sum(axis=0, keepdims=True),
    )


def sum_columns(values: Floats) -> Any:
    """Add the columns in order, so that the zeros of an absent site change no bit."""
    return values.cumsum(axis=-1)[..., -1]


def estimate_between_variances(effects: Floats, precisions: Floats) -> Any:
    """DerSimonian and Laird (Controlled Clinical Trials, 1986). The last axis has the sites."""
    totals = sum_columns(precisions)
    shares = precisions / totals[..., None]
    squares = sum_columns(precisions * (effects - sum_columns(shares * effects)[..., None]) ** 2)
    excesses = np.maximum(squares - (np.count_nonzero(precisions, axis=-1) - 1), 0)
    return excesses / (totals * np.maximum(1 - sum_columns(shares**2), 0.1))


def pool_effects(effects: Floats, precisions: Floats) -> tuple[Any, Any]:
    """Return the precision-weighted mean of the last axis, and its error with the variance between sites."""
    totals = sum_columns(precisions)
    shares = precisions / totals[..., None]
    variances = 1 / totals + sum_columns(shares**2) * estimate_between_variances(effects, precisions)
    return sum_columns(shares * effects), np.sqrt(variances)


def convert_chi_square(sums: Any, counts: Any) -> Any:
    """Return the z-score of sums of `counts` squared z-scores, by Fisher's approximation."""
    return np.sqrt(2 * sums) - np.sqrt(2 * counts - 1)
