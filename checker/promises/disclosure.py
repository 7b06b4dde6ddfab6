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
from checker.wire import decode_arrays, unpack_gram
from fedcausal.api import site_messages as messages
from fedcausal.protocol.family_queries import FamilyQuery, Missing
from fedcausal.protocol.log_position import REPORT_PATH, LogPosition, SearchReceipt, WitnessReport
from fedcausal.queries.family.answer import decode_family_answer
from fedcausal.transport.statements import decode_statement

MIN_RECORD_COUNT = 10
_REQUEST_TYPES: dict[tuple[str, str], Any] = {
    ("GET", messages.STUDY_PATH): None,
    ("GET", messages.CONSENT_PATH): None,
    ("GET", messages.LEDGER_PATH): None,
    ("GET", messages.LEADER_PATH): None,
    ("GET", messages.HISTORY_PATH): None,
    ("PUT", messages.HISTORY_PATH): messages.HistoryUpdate,
    ("PUT", messages.OFFER_PATH): messages.OrderedOffer,
    ("POST", messages.LEDGER_PATH): messages.EndorsedLedgerEntry,
    ("POST", messages.WORK_PATH): messages.WorkPoll,
    ("POST", messages.ANSWERS_PATH): messages.Submission,
    ("POST", messages.PAID_ANSWER_PATH): messages.PaidAnswerRequest,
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
    upgrade_times = {item.node: item.time for item in observations.history.faults if item.kind == "upgrade"}
    for (method, path, query, content), exchange in distinct.items():
        # The messages of the earlier release have fields that the protocol has since dropped.
        is_earlier = observations.plan.earlier_python and exchange.start < upgrade_times[exchange.node]
        if not (exchange.is_partial or is_earlier) and not _is_protocol_message(method, path, content):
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
        if release.query["type"] in ("count", "moment") and arrays["noise_deviation"][0] < MIN_RECORD_COUNT:
            yield f"{release} has a noise deviation of {arrays['noise_deviation'][0]}"
        if release.query["type"] != "marginal":
            continue
        exact = count_levels(exports, exports.read_columns(*exports.paths[release.cohort_id]))
        noise = (arrays["level_counts"] - exact)[arrays["level_counts"] != 0]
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
    elif release.query["type"] == "profile":
        names = list(columns)
        for owner, shares, sums in zip(
            arrays["owners"], arrays["observed_shares"], arrays["coefficients"], strict=True
        ):
            for name, share, values in zip(names, shares, sums.T, strict=True):
                count = exports.count_complete_records(release.cohort_id, names[owner], name)
                if count < MIN_RECORD_COUNT and (share or values.any()):
                    yield f"the profile of {name} over {names[owner]}"
    elif release.query["type"] == "family":
        yield from _list_small_families(exports, release, arrays)


def _list_small_families(exports: Exports, release: Release, arrays: Arrays) -> Iterator[str]:
    """A sum covers the complete cases that also have the variables of its one or two terms."""
    query = msgspec.convert(release.query, FamilyQuery)
    for family, sums in zip(query.families, decode_family_answer(query, arrays), strict=True):
        if sums is None:
            continue
        required_names = {feature.variable for feature in family.features} - set(family.optional)
        term_names = [
            {item.variable for item in term if not isinstance(item, Missing)} for term in ((), *family.terms)
        ]
        name_sets = {
            tuple(sorted(required_names | term_names[row] | term_names[column]))
            for row, column in np.argwhere(sums.is_pair_released)
        }
        for names in name_sets:
            if exports.count_complete_records(release.cohort_id, *names) < MIN_RECORD_COUNT:
                yield f"the complete cases of {', '.join(names)}"


def _list_small_pairs(exports: Exports, release: Release, names: list[str], arrays: Arrays) -> Iterator[str]:
    gram, features = unpack_gram(arrays)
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


def _count_observed(column: NDArray[np.float32]) -> int:
    return int(np.count_nonzero(~np.isnan(column)))


def count_levels(exports: Exports, columns: Columns) -> NDArray[np.int64]:
    """Return the exact values of a marginal answer's `level_counts`."""
    return np.array(
        [
            np.count_nonzero(column == index)
            for name, column in columns.items()
            for index in range(len(exports.dictionary.get_variable(name).levels))
        ]
    )
