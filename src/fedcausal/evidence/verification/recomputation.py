"""Whether a bundle's decided tests follow from its answers."""

from collections.abc import Iterable, Sequence

import numpy as np
from numpy.typing import NDArray

from fedcausal.evidence.concealment import Concealment
from fedcausal.evidence.verification.checks import MAX_LISTED_PROBLEM_COUNT, Check, build_check
from fedcausal.evidence.wording import describe_key
from fedcausal.graph.phrases import join_names
from fedcausal.independence.inspection import Inspector
from fedcausal.independence.records import POOLED_FIELDS, RECORD_DTYPE, Records
from fedcausal.independence.segments import decode_segment, view_record_bytes
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.roster import Roster
from fedcausal.protocol.test_keys import list_keys
from fedcausal.protocol.tester import NO_VARIABLE, Method, TestBatch

# Another CPU or BLAS may round differently. Records are float32, so this is about 1,000 units in the
# last place, and far below any test's standard error.
RELATIVE_TOLERANCE = 1e-4
ABSOLUTE_TOLERANCE = 1e-6


def check_tests(
    segments: Iterable[bytes], inspector: Inspector, concealment: Concealment, withheld_sites: Sequence[str]
) -> Check:
    """`inspector` has the roster without the withheld sites. A concealed test is skipped.

    So is all else that depends on the summary pooled over every site: family tests, and `POOLED_FIELDS`.
    """
    roster = inspector.roster
    if not roster.sites:
        return Check("tests", "skipped", "every site's answers are withheld, so no test can be recomputed")
    engine, problems = inspector.load_engine(), list[str]()
    checked_count = identical_count = altered_count = 0
    for segment in segments:
        batch, stored = decode_segment(segment)
        _check_key_ranges(batch, len(roster.dictionary.names))
        rows = np.flatnonzero(~concealment.find_covered_tests(batch))
        if len(rows) == 0 or (withheld_sites and batch.method == Method.FAMILY):
            continue
        batch, stored = batch.select_rows(rows), stored[rows]
        recomputed = engine.compute_records(batch)
        for name in POOLED_FIELDS if withheld_sites else ():
            recomputed[name] = stored[name]
        differing = np.flatnonzero((view_record_bytes(stored) != view_record_bytes(recomputed)).any(axis=1))
        altered = differing[~_compare_records(stored[differing], recomputed[differing])]
        checked_count += len(batch)
        identical_count += len(batch) - len(differing)
        altered_count += len(altered)
        listed = altered[: max(0, MAX_LISTED_PROBLEM_COUNT - len(problems))]
        problems += _describe_differences(
            batch.select_rows(listed), stored[listed], recomputed[listed], roster
        )
    summary = (
        f"{checked_count:,} tests recomputed: {identical_count:,} are identical, "
        f"{checked_count - identical_count:,} within a relative tolerance of {RELATIVE_TOLERANCE:g}"
    )
    if concealment.withheld_sites:
        summary += f"; the tests of pairs held by {join_names(concealment.withheld_sites)} are withheld"
    if withheld_sites:
        summary += "; family tests and pooled bounds need every answer, and are not recomputed"
    return build_check("tests", summary, problems, bool(withheld_sites), altered_count)


def _stack_variables(batch: TestBatch) -> NDArray[np.int16]:
    """In a family test, `restriction` holds the index of a regression."""
    restriction = batch.restriction[:, :0] if batch.method == Method.FAMILY else batch.restriction
    return np.column_stack([batch.x, batch.y, batch.z, restriction])


def _find_repeats(rows: NDArray[np.int16]) -> NDArray[np.bool_]:
    rows = np.sort(rows, axis=1)
    return np.equal(rows[:, 1:], rows[:, :-1]) & np.not_equal(rows[:, 1:], NO_VARIABLE)


def _check_key_ranges(batch: TestBatch, variable_count: int) -> None:
    """Refuse a key that `build_batch` cannot return, because the kernels do not check their indices."""
    variables = _stack_variables(batch)
    is_valid = [
        batch.x >= 0,
        batch.x < batch.y,
        variables >= NO_VARIABLE,
        variables < variable_count,
        ~_find_repeats(np.column_stack([batch.x, batch.y, batch.z])),
        # A restriction may name a variable of the test again.
        ~_find_repeats(batch.restriction),
    ]
    # As unsigned integers, a canonical set and its padding never descend.
    is_valid += [np.diff(part.astype(np.uint16).astype(int)) >= 0 for part in (batch.z, batch.restriction)]
    if not all(condition.all() for condition in is_valid):
        raise InputError("a test segment has a key with an invalid variable index")


def _compare_field(stored: NDArray[np.generic], recomputed: NDArray[np.generic]) -> NDArray[np.bool_]:
    if stored.dtype.kind != "f":
        return np.equal(stored, recomputed)
    return np.isclose(stored, recomputed, rtol=RELATIVE_TOLERANCE, atol=ABSOLUTE_TOLERANCE)


def _compare_records(stored: Records, recomputed: Records) -> NDArray[np.bool_]:
    return np.all(
        [_compare_field(stored[name], recomputed[name]) for name in RECORD_DTYPE.names or ()], axis=0
    )


def _describe_differences(
    batch: TestBatch, stored: Records, recomputed: Records, roster: Roster
) -> list[str]:
    problems = []
    for row, key in enumerate(list_keys(batch, roster.dictionary.names)):
        name = next(
            n for n in RECORD_DTYPE.names or () if not _compare_field(stored[n][row], recomputed[n][row])
        )
        problems.append(
            f"the {key.method} test of {describe_key(key)}, has {name} {stored[name][row]:.6g}, "
            f"but the answers give {recomputed[name][row]:.6g}"
        )
    return problems
