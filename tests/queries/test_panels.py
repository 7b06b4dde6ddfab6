import os
import subprocess
import sys

import numpy as np
import pytest

from fedcausal.queries.moment.panels import add_products, allocate_panels, allocate_tiles, pack_triangle


def check_products(feature_count, max_magnitude):
    panels = allocate_panels(feature_count, max_magnitude)
    panels[:] = np.random.default_rng(0).integers(-max_magnitude, max_magnitude, panels.shape)
    # The largest sums of either sign.
    panels[0, :, 0], panels[0, :, 1] = max_magnitude, -max_magnitude
    tiles = allocate_tiles(len(panels))
    features = panels.transpose(0, 2, 1, 3).reshape(-1, 2 * panels.shape[1])[:feature_count].astype(np.int64)

    for _ in range(2):
        add_products(panels, panels.shape[1], tiles)

    expected = 2 * (features @ features.T)[np.tril_indices(feature_count)]
    np.testing.assert_array_equal(pack_triangle(tiles, np.arange(feature_count)), expected)


@pytest.mark.parametrize("max_magnitude", [288, 2047, 2048, 32767])
@pytest.mark.parametrize("feature_count", [2, 16, 17, 70])
def test_products_equal_int64_arithmetic(feature_count, max_magnitude):
    check_products(feature_count, max_magnitude)


def test_products_are_exact_without_vector_extensions(tmp_path):
    code = "from tests.queries.test_panels import check_products; check_products(70, 2047)"
    environment = os.environ | {"NUMBA_CPU_NAME": "generic", "NUMBA_CACHE_DIR": str(tmp_path)}
    subprocess.run([sys.executable, "-c", code], env=environment, check=True)
