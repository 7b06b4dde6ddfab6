import msgspec
import numpy as np
import pytest

from fedcausal.independence.decided_tests import DecidedTests
from fedcausal.independence.inspection import Inspector
from fedcausal.independence.records import RECORD_DTYPE
from fedcausal.independence.segments import encode_segment, filter_segment
from fedcausal.protocol.dictionary import Variable, build_dictionary
from fedcausal.protocol.encoding import compute_digest, decode_arrays
from fedcausal.protocol.roster import Roster
from fedcausal.protocol.settings import Thresholds
from fedcausal.protocol.tester import TestBatch as Batch

DICTIONARY = build_dictionary([Variable(f"v{index:03}", "continuous") for index in range(101)])
THRESHOLDS = Thresholds(0.01, 0.002, 0.3), Thresholds(0.2, 0.03, 0.05)
# Of what the last commit of each version, as `evidence/releases.py` names it, returns for `create_segments`.
DIGESTS = {
    1: "ff01364bacb0a63025490986d97d37eb",
    2: "8ae02eb4afd8aef38bfe4c9479dd829e",
    3: "8ae02eb4afd8aef38bfe4c9479dd829e",
    4: "8ae02eb4afd8aef38bfe4c9479dd829e",
    5: "11603dca324e732af90c8b17e9c8fd47",
    6: "11603dca324e732af90c8b17e9c8fd47",
    7: "11603dca324e732af90c8b17e9c8fd47",
    8: "0064736364f404bd2f4dce1fec464fa8",
    9: "0064736364f404bd2f4dce1fec464fa8",
    10: "e0aebfb6e0817cbb96afd69ffb350190",
}


def create_segments(version):
    """Return each pair's unconditional test and one conditional test, with every verdict and flag."""
    generator, segments = np.random.RandomState(1), []
    x, y = (indices.astype(np.int16) for indices in np.triu_indices(100, 1))

    def draw_values(upper):
        return upper * generator.randint(1, 100, (3, len(x))).prod(axis=0) / 100**3

    for given_count in (0, 1):
        records = np.zeros(len(x), RECORD_DTYPE)
        for name, upper in {"effect": 0.5, "standard_error": 0.1, "misfit": 0.05, "heterogeneity": 1}.items():
            records[name] = draw_values(upper)
        records["z_score"] = records["effect"] / records["standard_error"] * (1 - draw_values(1))
        records["all_sites_effect"], records["noise_share"] = draw_values(1), draw_values(1)
        records["all_sites_z_score"] = np.where(draw_values(1) < 0.1, records["z_score"], draw_values(50))
        records["record_count"], records["site_count"] = draw_values(1e6), draw_values(100)
        records["has_opposite_signs"] = draw_values(1) > 0.3
        if version >= 8:
            records["notable_effect"], records["path_misfit"] = draw_values(0.05), draw_values(0.02)
            records["sign_free_effect"] = draw_values(0.1) * (draw_values(1) > 0.3)
            records["limitations"] = draw_values(6) % 4 if version < 10 else draw_values(12) % 8
        given = np.full((len(x), given_count), 100, np.int16)
        segments.append(encode_segment(Batch(x, y, given, given[:, :0]), records, 1 if version < 8 else 2))
    return segments


@pytest.mark.parametrize("version", DIGESTS)
def test_stored_tests_read_as_in_their_own_release(version):
    inspector = Inspector(Roster(DICTIONARY, (), version), None, DecidedTests(create_segments(version)))
    summaries = [test.summary for item in THRESHOLDS for test in inspector.list_tests(0, 10_000, item)]
    assert len({summary.verdict for summary in summaries}) == 4
    assert len({flag for summary in summaries for flag in summary.flags}) == (3 if version < 10 else 4)
    assert compute_digest(msgspec.json.encode(summaries))[:32] == DIGESTS[version]


def test_stored_record_keeps_its_bytes_and_its_format():
    segment = create_segments(7)[0]
    inspector = Inspector(Roster(DICTIONARY, (), 7), None, DecidedTests([segment]))

    records = [test.record for test in inspector.list_tests(0, 10_000, Thresholds())]

    assert b"".join(records) == decode_arrays(segment)["records"].tobytes() and len(records[0]) == 40
    assert filter_segment(segment, lambda batch: batch.x >= 0) == segment
