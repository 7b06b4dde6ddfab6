import numpy as np
import pytest

from fedcausal.numerics.key_index import ABSENT, KeyIndex


def draw_hashes(generator, count, is_crowded):
    hashes = generator.integers(1 << 64, size=(count, 2), dtype=np.uint64)
    if is_crowded:
        # All start at the last slot, and they differ in one half only.
        hashes[:, 0] = (1 << 64) - 1 - generator.integers(2, size=count, dtype=np.uint64)
    return hashes


@pytest.mark.parametrize("is_crowded", [False, True])
def test_index_agrees_with_a_dictionary(is_crowded):
    generator = np.random.default_rng(0)
    hashes = draw_hashes(generator, 2000, is_crowded)
    index, expected, count = KeyIndex(), {}, 0
    for step in range(90):
        keys = generator.integers(len(hashes), size=generator.integers(step + 2)).tolist()
        if step % 3 == 0:
            index.append_hashes(hashes[keys])
            for position, key in enumerate(keys, count):
                expected.setdefault(key, position)
            count += len(keys)
        elif step % 10 == 0:
            count = max(count - 15, 0)
            index.truncate_positions(count)
            expected = {key: position for key, position in expected.items() if position < count}
        else:
            positions, new_rows = index.add_hashes(hashes[keys])
            expected_rows = [keys.index(key) for key in dict.fromkeys(keys) if key not in expected]
            expected.update((keys[row], position) for position, row in enumerate(expected_rows, count))
            count += len(expected_rows)
            assert new_rows.tolist() == expected_rows
            assert positions.tolist() == [expected[key] for key in keys]
        assert len(index) == count
        assert index.find_positions(hashes).tolist() == [
            expected.get(key, ABSENT) for key in range(len(hashes))
        ]
