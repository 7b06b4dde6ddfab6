"""Checks a serving run against docs/serving.md, docs/studies.md, docs/populations.md and docs/audit.md."""

import base64
import gzip
import io
import math
import re
import zipfile
from collections import Counter, defaultdict
from collections.abc import Iterator

from checker.serving.record import GUEST, OUTSIDER, POPULATIONS, USERS, WITHHOLDING_SITE, Read, ServingRecord
from checker.wire import Json

_RHO_TOLERANCE = 1e-6
_GZIP_PATTERN = re.compile(rb"H4sI[A-Za-z0-9+/]+=*")
# With this many digits, a number identifies one statistic.
_STATISTIC_PATTERN = re.compile(rb'"(?:statistic|p_value|log_p_value|effect\w*|estimate)":(-?\d+\.\d{6,})')
# The effect at one site that does not withhold its evidence stays visible.
_OTHER_SITE_PATTERN = re.compile(
    rb'"estimate":[^,]+,"lower":[^,]+,"upper":[^,]+,"site":"(?!%s")' % WITHHOLDING_SITE.encode()
)


def check_access(record: ServingRecord) -> Iterator[str]:
    for read in record.reads:
        is_renal = read.study == "renal"
        if read.status == 500:
            yield f"internal error {record.bodies[read.digest][:200]!r}: {read}"
        if read.status != 200:
            continue
        if is_renal and read.resource[1].split("/")[3] in POPULATIONS:
            yield f"a search of another study was served: {read}"
        if is_renal and read.user == OUTSIDER:
            yield f"a user who was never a member was served: {read}"
        if read.is_stale:
            continue
        if is_renal and read.user == GUEST and _is_within(record, read, "removed", GUEST):
            yield f"a removed member was served: {read}"
        if _is_within(record, read, "no_quorum", read.replica_id):
            yield f"a replica without a quorum served an unlabelled response: {read}"


def check_responses(record: ServingRecord) -> Iterator[str]:
    """Under one consent, every replica serves the same bytes. No concealed response has a statistic."""
    digests: dict[tuple[str, tuple[str, str, str], str], set[str]] = defaultdict(set)
    for read in record.reads:
        if read.status == 200:
            kinds = [kind for kind in ("open", "withheld") if _is_within(record, read, kind, read.study)]
            state = "stale" if read.is_stale else next(iter(kinds), "changing")
            digests[read.study, read.resource, state].add(read.digest)
    statistics: dict[str, set[bytes]] = defaultdict(set)
    for (study, resource, state), items in digests.items():
        if state in ("open", "withheld") and len({_list_content(record.bodies[item]) for item in items}) > 1:
            yield f"{resource} of study {study} has {len(items)} contents in the state {state}: {items}"
        if state == "open":
            statistics[study].update(*(_STATISTIC_PATTERN.findall(record.bodies[item]) for item in items))
    if len(statistics) < 2 or not all(statistics.values()):
        yield "the run has read no statistic of some study"
    for (study, resource, state), items in digests.items():
        is_concealed = state in ("withheld", "stale")
        for item in items:
            content = expand_body(record.bodies[item])
            own_content = _OTHER_SITE_PATTERN.sub(b"", content) if state == "withheld" else content
            found = [
                value
                for name in statistics.keys() - {study}
                for value in statistics[name]
                if value in content
            ]
            found += [value for value in statistics[study] if is_concealed and value in own_content]
            if found:
                yield f"{resource} of study {study} has statistic {found[0]!r} in state {state}: {item}"
        # These have no statistic.
        is_public = re.search(r"/(roster|adjustment|view|edges|separations)", resource[1])
        if (
            is_concealed
            and not is_public
            and (shared := items & digests.get((study, resource, "open"), set()))
        ):
            yield f"{resource} of study {study} is unconcealed in the state {state}: {shared}"


def check_audit_trail(record: ServingRecord, trail: Json) -> Iterator[str]:
    """Each served read has one entry, also if its replica crashed just after it."""
    yield from trail["problems"]
    entries = Counter[tuple[str, ...]](
        (item["identity"], item["replica_id"], item["method"], item["path"])
        for item in trail["records"]
        if item["identity"] in USERS and item["status"] == 200 and item["path"].startswith("/v1/graphs/")
    )
    required, permitted = Counter[tuple[str, ...]](), Counter[tuple[str, ...]]()
    for read in record.reads:
        path = read.resource[1].partition("?")[0] + f" (study {read.study})" * (read.study != "default")
        key: tuple[str, ...] = read.user, read.replica_id, read.resource[0], path
        permitted[key] += read.status in (0, 200)
        required[key] += read.status == 200
    for key in sorted(entries.keys() | required.keys()):
        if not required[key] <= entries[key] <= permitted[key]:
            yield f"{key} has {entries[key]} audit entries, expected {required[key]} to {permitted[key]}"


def check_spending(sites: list[Json], expected_rho: float) -> Iterator[str]:
    for site in sites:
        if not math.isclose(site["spent_rho"], expected_rho, abs_tol=_RHO_TOLERANCE):
            yield f"site {site['name']} has spent rho {site['spent_rho']}; expected {expected_rho}"


def expand_body(body: bytes) -> bytes:
    """Return the body with its archive members, and with the gzip streams that it has in Base64."""
    if zipfile.is_zipfile(stream := io.BytesIO(body)):
        with zipfile.ZipFile(stream) as archive:
            return b"".join(expand_body(archive.read(name)) for name in archive.namelist())
    if body.startswith(b"\x1f\x8b"):
        return gzip.decompress(body)
    return body + b"".join(expand_body(base64.b64decode(text)) for text in _GZIP_PATTERN.findall(body))


def _is_within(record: ServingRecord, read: Read, kind: str, subject: str) -> bool:
    return any(
        (item.kind, item.subject) == (kind, subject) and item.contains(read) for item in record.intervals
    )


def _list_content(body: bytes) -> tuple[object, ...]:
    """A bundle also has the sites' latest offers and ledgers, and its signature covers them."""
    if not zipfile.is_zipfile(stream := io.BytesIO(body)):
        return (body,)
    pattern = re.compile(r"(answers|plans|tests|explanations|graph)\b")
    with zipfile.ZipFile(stream) as archive:
        return tuple(
            sorted((item.filename, item.CRC) for item in archive.infolist() if pattern.match(item.filename))
        )
