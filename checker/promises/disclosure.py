"""P3 and P8: no message holds a record or a small group's summary, and asking again gains nothing."""

import struct
from collections.abc import Iterator
from itertools import combinations
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from checker.exports import Columns, Exports
from checker.observations import Observations, Release
from checker.study import CANARY_IDENTIFIER_PREFIX, CANARY_VALUES
from checker.wire import decode_arrays
from fedcausal.api import site_messages as messages
from fedcausal.protocol.log_position import REPORT_PATH, LogPosition, SearchReceipt, WitnessReport
from fedcausal.queries.features import NO_MASK
from fedcausal.transport.statements import decode_statement

MIN_RECORD_COUNT = 10
_REQUEST_TYPES: dict[tuple[str, str], Any] = {
    ("GET", messages.STUDY_PATH): None,
    ("GET", messages.LEDGER_PATH): None,
    ("GET", messages.LEADER_PATH): None,
    ("GET", messages.HISTORY_PATH): None,
    ("PUT", messages.HISTORY_PATH): messages.HistoryUpdate,
    ("PUT", messages.OFFER_PATH): messages.OrderedOffer,
    ("POST", messages.LEDGER_PATH): messages.EndorsedLedgerEntry,
    ("POST", messages.WORK_PATH): messages.WorkPoll,
    ("POST", messages.ANSWERS_PATH): messages.Submission,
}
# Four bytes would match by chance, so float32 canaries are compared in decoded arrays instead.
_CANARY_PATTERNS = [CANARY_IDENTIFIER_PREFIX.encode()] + [
    pattern
    for value in CANARY_VALUES
    for pattern in (
        struct.pack("<d", value),
        struct.pack(">d", value),
        f"{abs(value):.0f}"[:12].encode(),
        f"{abs(value):.12e}"[:8].encode(),
    )
]
_RAW_RUN_LENGTH = 8
# With 6 or more noisy cells at a deviation of 10 or more, a chance equality has probability below 1e-9.
_MIN_COMPARED_CELL_COUNT = 6

Arrays = dict[str, NDArray[Any]]


def check_disclosure(observations: Observations, exports: Exports) -> Iterator[str]:
    distinct = {
        (item.method, item.path, item.query, item.request): item for item in observations.site_exchanges
    }
    for (method, path, query, content), exchange in distinct.items():
        if not exchange.is_partial and not _is_protocol_message(method, path, content):
            yield f"{exchange} is not exactly a message of the protocol"
        if any(pattern in content or pattern in query.encode() for pattern in _CANARY_PATTERNS):
            yield f"{exchange} holds a canary value"
    for release in observations.distinct_releases:
        columns = exports.read_columns(*exports.paths[release.cohort_id])
        arrays = decode_arrays(release.body)
        if any(np.isin(array, CANARY_VALUES).any() for array in arrays.values()):
            yield f"{release} holds a canary value"
        if any(pattern in release.body for pattern in _list_raw_patterns(exports, columns)):
            yield f"{release} holds consecutive values of a column"
        groups = list(_list_small_groups(exports, release, columns, arrays))
        if release.query["type"] == "moment" and release.cohort_id not in observations.earlier_cohorts:
            groups += _list_small_pairs(exports, release, list(columns), arrays)
        for group in groups:
            yield f"{release} summarizes {group}, which has fewer than {MIN_RECORD_COUNT} records"


def check_repeated_answers(observations: Observations, exports: Exports) -> Iterator[str]:
    first_releases: dict[tuple[str, str, bytes], Release] = {}
    for release in observations.releases:
        if (first := first_releases.setdefault(release.key, release)).body != release.body:
            yield f"{release} differs between {first.exchange} and {release.exchange}"
    noise_owners: dict[bytes, Release] = {}
    for release in first_releases.values():
        arrays = decode_arrays(release.body)
        is_count = release.query["type"] == "count" or "counts" in arrays
        if is_count and arrays["noise_deviation"][0] < MIN_RECORD_COUNT:
            yield f"{release} has a noise deviation of {arrays['noise_deviation'][0]}"
        if "counts" not in arrays:
            continue
        exact = _count_cells(exports, release, exports.read_columns(*exports.paths[release.cohort_id]))
        noise = (arrays["counts"] - exact)[arrays["counts"] != 0]
        if noise.size >= _MIN_COMPARED_CELL_COUNT:
            if not noise.any():
                yield f"{release} has no noise"
            if (owner := noise_owners.setdefault(noise.tobytes(), release)) is not release:
                yield f"{release} and {owner} have the same noise, which subtraction removes"


def _is_protocol_message(method: str, path: str, content: bytes) -> bool:
    """A message with any field beyond the protocol's does not survive decoding and encoding."""
    if (method, path) == ("POST", REPORT_PATH):
        report = msgspec.json.decode(content, type=WitnessReport)
        return (
            msgspec.json.encode(report) == content
            and decode_statement(report.position, LogPosition) is not None
            and all(decode_statement(receipt, SearchReceipt) for receipt in report.search_receipts)
        )
    if (method, path) not in _REQUEST_TYPES:
        return False
    if (message_type := _REQUEST_TYPES[method, path]) is None:
        return not content
    fields = msgspec.msgpack.decode(
        msgspec.msgpack.encode(msgspec.msgpack.decode(content, type=message_type))
    )
    return msgspec.msgpack.encode(_select_sent_fields(fields, msgspec.msgpack.decode(content))) == content


def _select_sent_fields(value: object, sent: object) -> object:
    """An earlier release omits the newer fields, at any depth."""
    if isinstance(value, dict) and isinstance(sent, dict):
        return {name: _select_sent_fields(item, sent[name]) for name, item in value.items() if name in sent}
    if isinstance(value, list) and isinstance(sent, list):
        return list(map(_select_sent_fields, value, sent))
    return value


def _list_raw_patterns(exports: Exports, columns: Columns) -> Iterator[bytes]:
    for name, column in columns.items():
        run = column[:_RAW_RUN_LENGTH]
        if not exports.dictionary.get_variable(name).levels and not np.isnan(run).any():
            yield from (run.tobytes(), run.astype(np.float64).tobytes())


def _list_small_groups(exports: Exports, release: Release, columns: Columns, arrays: Arrays) -> Iterator[str]:
    """Yield each group below the threshold about which the answer says anything."""
    if len(next(iter(columns.values()))) < MIN_RECORD_COUNT:
        yield "the cohort"
    elif release.query["type"] == "marginal":
        yield from _list_small_marginals(exports, columns, arrays)
    elif release.query["type"] == "moment":
        for (name, column), feature_count in zip(columns.items(), arrays["feature_counts"], strict=True):
            if feature_count and _count_observed(column) < MIN_RECORD_COUNT:
                yield f"variable {name}"
    elif "counts" in arrays:
        exact = _count_cells(exports, release, columns)
        for axis, name in enumerate(_list_variables(release)):
            for level in range(exact.shape[axis]):
                if (
                    exact.take(level, axis).sum() < MIN_RECORD_COUNT
                    and arrays["counts"].take(level, axis).any()
                ):
                    yield f"level {level} of {name}"
    elif release.query["type"] == "row_level":
        complete_count = _count_observed(np.sum([columns[name] for name in _list_variables(release)], axis=0))
        if complete_count < MIN_RECORD_COUNT and any(array.any() for array in arrays.values()):
            yield "the complete cases"


def _list_small_pairs(exports: Exports, release: Release, names: list[str], arrays: Arrays) -> Iterator[str]:
    """The matrix is a packed lower triangle: the intercept, then each variable's features and any mask."""
    counts = arrays["feature_counts"].astype(int)
    sizes = counts + (arrays["mask_kinds"] != NO_MASK) * (counts > 0)
    gram = np.zeros((1 + sizes.sum(),) * 2)
    gram[np.tril_indices(len(gram))] = arrays["gram"]
    features = [
        slice(start, start + count) for start, count in zip(1 + sizes.cumsum() - sizes, counts, strict=True)
    ]
    for (x, columns), (y, rows) in combinations(zip(names, features, strict=True), 2):
        if (
            exports.count_complete_records(release.cohort_id, x, y) < MIN_RECORD_COUNT
            and gram[rows, columns].any()
        ):
            yield f"the pair of {x} and {y}"


def _list_small_marginals(exports: Exports, columns: Columns, arrays: Arrays) -> Iterator[str]:
    level_counts, quantiles = iter(arrays["level_counts"]), iter(arrays["quantiles"])
    for (name, column), observed_count in zip(columns.items(), arrays["observed_counts"], strict=True):
        levels = exports.dictionary.get_variable(name).levels
        has_quantiles = not levels and next(quantiles).any()
        if (observed_count or has_quantiles) and _count_observed(column) < MIN_RECORD_COUNT:
            yield f"variable {name}"
        for index, level in enumerate(levels):
            if next(level_counts) and np.count_nonzero(column == index) < MIN_RECORD_COUNT:
                yield f"level {level} of {name}"


def _list_variables(release: Release) -> list[str]:
    return [release.query["x"], release.query["y"], *release.query["given"]]


def _count_observed(column: NDArray[np.float32]) -> int:
    return int(np.count_nonzero(~np.isnan(column)))


def _count_cells(exports: Exports, release: Release, columns: Columns) -> NDArray[np.int64]:
    names = _list_variables(release)
    shape = [len(exports.dictionary.get_variable(name).levels) for name in names]
    codes = np.array([columns[name] for name in names])
    cells = np.ravel_multi_index(tuple(codes[:, ~np.isnan(codes).any(axis=0)].astype(np.intp)), shape)
    return np.bincount(cells, minlength=int(np.prod(shape))).reshape(shape)
