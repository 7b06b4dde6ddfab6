from fractions import Fraction

import numpy as np
import opendp.prelude as dp
import pytest
from scipy import stats

from fedcausal.privacy.accounting import get_charged_rho, get_gate_delta
from fedcausal.privacy.mechanism import DiscreteGaussianMechanism, compute_gate_margin, compute_noise_scale
from fedcausal.protocol.epochs import Price

SUMS = np.arange(20_000, dtype=np.int64)


def create_mechanism(key=b"k" * 32, rho=0.01, min_record_count=10):
    return DiscreteGaussianMechanism(key, Price(rho, 1.0), min_record_count)


def draw_noise(mechanism=None, label="stage", sums=SUMS, l2_sensitivity=10.0):
    noisy_sums, deviation = (mechanism or create_mechanism()).add_noise(
        label, sums, l2_sensitivity=l2_sensitivity, rho_share=1.0
    )
    return noisy_sums - sums, deviation


def test_noise_has_the_declared_deviation_and_repeats():
    noise, deviation = draw_noise()
    assert deviation == 71
    assert noise.std() == pytest.approx(deviation, rel=0.02)
    assert np.array_equal(draw_noise()[0], noise)


@pytest.mark.parametrize(
    "change",
    [
        {"sums": SUMS + (SUMS == 9999)},
        {"label": "other"},
        {"l2_sensitivity": 10.2},
        {"mechanism": create_mechanism(key=b"j" * 32)},
    ],
    ids=["one_sum", "label", "scale", "key"],
)
def test_noise_is_never_shared(change):
    assert abs(np.corrcoef(draw_noise()[0], draw_noise(**change)[0])[0, 1]) < 0.03


def test_memory_layout_does_not_change_the_noise():
    matrix = SUMS.reshape(100, 200)
    assert np.array_equal(draw_noise(sums=matrix)[0], draw_noise(sums=np.asfortranarray(matrix))[0])


def test_deviation_of_a_count_is_at_least_min_record_count():
    mechanism = create_mechanism(rho=1000.0, min_record_count=20)
    assert mechanism.add_noise("a", SUMS, l2_sensitivity=1, rho_share=0.5)[1] == 20
    assert mechanism.add_noise("b", SUMS, l2_sensitivity=64, rho_share=0.5, count_unit=64)[1] == 1280


def test_stages_together_cost_at_most_rho():
    mechanism = create_mechanism(rho=0.3)
    deviations = [
        mechanism.add_noise(str(index), SUMS[:1], l2_sensitivity=1e12, rho_share=0.1)[1]
        for index in range(10)
    ]
    assert sum(Fraction(10**24) / (2 * int(deviation) ** 2) for deviation in deviations) <= get_charged_rho(
        0.3
    )
    with pytest.raises(ValueError, match="rho_share"):
        mechanism.add_noise("extra", SUMS, l2_sensitivity=1, rho_share=1e-6)


@pytest.mark.parametrize(
    ("label", "l2_sensitivity", "rho_share"),
    [("used", 1, 0.1), ("a", 0, 0.1), ("a", np.nan, 0.1), ("a", 1, -0.1), ("a", 1, np.nan), ("a", 1e30, 0.1)],
)
def test_invalid_stage_is_refused(label, l2_sensitivity, rho_share):
    mechanism = create_mechanism()
    mechanism.add_noise("used", SUMS[:1], l2_sensitivity=1, rho_share=0.1)
    with pytest.raises(ValueError):
        mechanism.add_noise(label, SUMS[:1], l2_sensitivity=l2_sensitivity, rho_share=rho_share)


def test_floating_point_sums_are_refused():
    with pytest.raises(TypeError, match="int64"):
        draw_noise(sums=np.zeros(3))


@pytest.mark.parametrize(("l2_sensitivity", "rho"), [(1, 0.00125), (17.3, 0.0125), (3e7, 0.06), (1000, 1e-5)])
def test_scale_is_the_smallest_that_opendp_accepts(l2_sensitivity, rho):
    dp.enable_features("contrib")
    space = dp.vector_domain(dp.atom_domain(T="i64")), dp.l2_distance(T=float)
    scale = compute_noise_scale(l2_sensitivity, rho)
    assert dp.m.make_gaussian(*space, scale=float(scale)).map(float(l2_sensitivity)) <= rho * (1 + 1e-15)
    assert dp.m.make_gaussian(*space, scale=scale - 1.0).map(float(l2_sensitivity)) > rho


def test_gate_needs_both_the_noisy_margin_and_the_exact_count():
    exact_counts, noisy_counts = np.array([9, 10, 5000, 5000]), np.array([5000, 5000, 100, 5000])
    assert create_mechanism().apply_count_gate(exact_counts, noisy_counts, 20.0).tolist() == [0, 1, 0, 1]


def test_gate_calls_together_stay_within_the_charged_delta():
    mechanism, deviation = create_mechanism(), 25
    candidates = np.arange(1000)
    total_probability = 0.0
    for _ in range(300):
        threshold = np.argmax(mechanism.apply_count_gate(np.full(1000, 10), candidates, deviation))
        assert threshold > 0
        total_probability += candidates.size * stats.norm.sf(threshold - 10, scale=deviation)
    assert total_probability <= get_gate_delta(mechanism.rho)


@pytest.mark.parametrize("delta", [1e-3, 1e-12, 2.0**-70])
def test_margin_bounds_the_exact_tail(delta):
    support = np.arange(-2000, 2001)
    mass = np.exp(-(support**2) / 200)
    assert mass[support >= compute_gate_margin(10.0, delta)].sum() / mass.sum() <= delta
