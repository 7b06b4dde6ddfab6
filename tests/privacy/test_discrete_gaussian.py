import decimal
import hashlib

import numpy as np
import pytest
from scipy import stats

from fedcausal.privacy import discrete_gaussian
from fedcausal.privacy.discrete_gaussian import MAX_SCALE, sample_discrete_gaussian

KEY = bytes(range(32))


@pytest.mark.parametrize("scale", [1, 2, 10, 13, 14, 37])
def test_frequencies_match_the_probability_mass_function(scale):
    samples = sample_discrete_gaussian(KEY, scale, 1_000_000)
    support = np.arange(-20 * scale, 20 * scale + 1)
    mass = np.exp(-(support**2) / (2 * scale**2))
    limit = 4 * scale
    expected = np.bincount(np.clip(support, -limit, limit) + limit, weights=mass / mass.sum()) * samples.size
    observed = np.bincount(np.clip(samples, -limit, limit) + limit, minlength=expected.size)
    assert stats.chisquare(observed, expected).pvalue > 1e-3


@pytest.mark.parametrize("scale", [1_000_003, 2**40 + 1, MAX_SCALE])
def test_large_scales_are_normal_with_uniform_low_bits(scale):
    samples = sample_discrete_gaussian(KEY, scale, 200_000)
    assert stats.kstest(samples / scale, "norm").pvalue > 1e-3
    assert stats.chisquare(np.bincount(samples & 255)).pvalue > 1e-3
    assert abs(np.corrcoef(samples[1:] / scale, samples[:-1] / scale)[0, 1]) < 0.01


def test_samples_are_the_same_on_every_machine():
    samples = sample_discrete_gaussian(KEY, 12345, 10_000)
    assert hashlib.sha256(samples.astype("<i8")).hexdigest()[:16] == "4af69d7b055bb3be"


def test_samples_do_not_depend_on_the_buffer_size(monkeypatch):
    expected = sample_discrete_gaussian(KEY, 1000, 20_000)
    monkeypatch.setattr(discrete_gaussian, "_MAX_ATTEMPT_COUNT", 100)
    assert np.array_equal(sample_discrete_gaussian(KEY, 1000, 20_000), expected)
    assert np.array_equal(sample_discrete_gaussian(KEY, 1000, 7), expected[:7])


@pytest.mark.parametrize("scale", [1, 13, 14, 10**9, MAX_SCALE])
def test_floating_point_decides_as_exact_arithmetic_does(monkeypatch, scale):
    expected = sample_discrete_gaussian(KEY, scale, 1000)
    monkeypatch.setattr(discrete_gaussian, "_TOLERANCE", 1.0)
    assert np.array_equal(sample_discrete_gaussian(KEY, scale, 1000), expected)


def test_tie_in_the_first_bits_is_decided_by_further_bits():
    """At a magnitude of 0 and a width equal to the scale, the probability is exp(-1 / 4)."""
    context = decimal.Context(prec=50)
    first_bits, fraction = context.divmod(context.multiply(context.exp(decimal.Decimal("-0.25")), 2**48), 1)
    second = int(first_bits) << 16 | 1
    samples = [
        discrete_gaussian._decide_exactly(index.to_bytes(32), 0, second, 8, 8) for index in range(2000)
    ]
    assert samples.count(0) + samples.count(None) == 2000
    assert samples.count(0) / 2000 == pytest.approx(float(fraction), abs=0.05)


@pytest.mark.parametrize("scale", [0, -1, MAX_SCALE + 1])
def test_scale_out_of_range_is_refused(scale):
    with pytest.raises(ValueError, match="scale must be"):
        sample_discrete_gaussian(KEY, scale, 1)
