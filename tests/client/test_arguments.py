import numpy as np
import pandas as pd
import pytest

from fedcausal.client import build_test_key
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.settings import SearchSettings, override_settings


def test_settings_take_numpy_and_pandas_values():
    settings = override_settings(SearchSettings(), alpha=np.float64(0.001), variables=pd.Index(["a", "b"]))
    assert (settings.thresholds.alpha, settings.variables) == (0.001, ("a", "b"))
    with pytest.raises(InputError, match="cannot have type object"):
        override_settings(SearchSettings(), alpha=object())


def test_one_conditioning_name_is_not_split_into_letters():
    assert build_test_key("y", "x", "bmi") == build_test_key("x", "y", ["bmi"])
