import numpy as np
import pytest

from fedcausal.independence.moment.profile_model import WeightedProfile
from fedcausal.independence.moment.profile_residuals import select_profiles
from fedcausal.queries.profile.answer import BIN_COUNT


@pytest.mark.parametrize(("information", "residual_count"), [(10, 0), (10_000, 1)])
def test_profile_within_the_noise_has_no_residual(information, residual_count):
    """One excess is a residual of variance 0.01 in a precise profile, and an impossible one otherwise."""
    ones, frequency_count = np.ones(BIN_COUNT), 80
    values = np.sqrt(2 * frequency_count / BIN_COUNT) * ones[:, None]
    deviations = np.sqrt(BIN_COUNT / information) * ones
    profile = WeightedProfile(
        ones.cumsum(), ones, frequency_count, deviations, values, np.ones(1), np.zeros((0, BIN_COUNT))
    )

    assert len(select_profiles([profile], np.ones(1)).signs) == residual_count
