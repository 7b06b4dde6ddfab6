"""The lines that stewards print, and whether they vouch for the keys that signed a bundle."""

import re
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple
from urllib.parse import quote, unquote

from fedcausal.evidence.verification.checks import Check, build_check
from fedcausal.graph.phrases import join_some_names
from fedcausal.protocol.endorsement import Endorsement, Revocations
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.files import read_input
from fedcausal.protocol.graph_document import GraphDocument

_LINE = re.compile(
    r"([^#].*?)\s+([0-9a-fA-F]{64})(?:\s+cluster=([0-9a-fA-F]{64})(?:\s+revoked=([0-9]{1,18}):(\S*))?)?"
)


class TrustedKey(NamedTuple):
    site: str
    fingerprint: str
    # Of the cluster's authority. Empty in a line of an earlier release.
    cluster_fingerprint: str = ""
    # The former replicas that the site knew of when it printed the line.
    revocations: Revocations = Revocations()

    def format_line(self) -> str:
        line, revoked = f"{self.site} {self.fingerprint} cluster={self.cluster_fingerprint}", self.revocations
        replica_ids = ",".join(quote(replica_id, safe="") for replica_id in revoked.replica_ids)
        return line if revoked == Revocations() else f"{line} revoked={revoked.generation}:{replica_ids}"


# A site that replaced its key has several.
TrustedKeys = frozenset[TrustedKey]


def read_trusted_keys(path: Path) -> TrustedKeys:
    try:
        lines = read_input(path).decode("utf-8-sig").splitlines()
    except (OSError, UnicodeDecodeError) as error:
        raise InputError(f"cannot read trusted keys {path}: {error}") from error
    keys = set()
    for number, line in enumerate(map(str.strip, lines), start=1):
        if match := _LINE.fullmatch(line):
            replica_ids = tuple(unquote(text) for text in (match[5] or "").split(",") if text)
            revocations = Revocations(int(match[4] or 0), replica_ids)
            keys.add(TrustedKey(match[1], match[2].lower(), (match[3] or "").lower(), revocations))
        elif line and not line.startswith("#"):
            raise InputError(
                f"{path}, line {number}: expected 'SITE FINGERPRINT cluster=FINGERPRINT', with 64 "
                "hexadecimal digits in each fingerprint, as `site ledger --fingerprint` prints it"
            )
    return frozenset(keys)


def check_trusted_keys(
    fingerprints: Sequence[tuple[str, str]],
    cluster: str,
    trusted_keys: TrustedKeys,
    graph: GraphDocument,
    endorsement: Endorsement | None,
) -> Check:
    """`fingerprints` are the bundle's. `cluster` is that of the authority that signed it, or empty.

    A list may be older or newer than the graph. So under a trusted cluster's signature, an unlisted key, or a
    listed site that the graph does not name, is unchecked, not false.
    """
    clusters = {key.cluster_fingerprint for key in trusted_keys} - {""}
    if cluster and clusters and cluster not in clusters:
        return build_check("keys", "", [f"no steward's line names the signing cluster, {cluster}"])
    listed = {(key.site, key.fingerprint) for key in trusted_keys}
    unlisted = [item for item in fingerprints if item not in listed]
    if unlisted and cluster not in clusters:
        problems = [
            f"the key of site {site} has fingerprint {fingerprint}, which is not trusted for that site"
            for site, fingerprint in unlisted
        ]
        return build_check("keys", "", problems)
    limits = []
    known_revocations = {key.revocations for key in trusted_keys if key.cluster_fingerprint == cluster}
    if endorsement and not all(map(endorsement.excludes_replicas, known_revocations)):
        limits.append(
            "a replica that the stewards' lines revoke could have signed the bundle: download it again, or, "
            "if you have held it since before that removal or restore, use the lines of that time"
        )
    if sites := sorted({site for site, _ in unlisted}):
        limits.append(
            f"no line has the key that {join_some_names(sites)} used for this graph: add the line that the "
            "steward printed at that time"
        )
    vouching_sites = {key.site for key in trusted_keys if key.cluster_fingerprint == cluster}
    if cluster and (sites := sorted({*graph.sites} - vouching_sites - {*sites})):
        limits.append(
            f"the lines of {join_some_names(sites)} do not name the signing cluster: print them again"
        )
    known_sites = {*graph.sites, *(site.name for site in graph.excluded_sites)}
    if sites := sorted({key.site for key in trusted_keys} - known_sites):
        limits.append(
            f"the graph does not name {join_some_names(sites)}: remove the line of a site whose steward "
            "confirms that it was revoked before the search or invited after it"
        )
    return build_check("keys", "; ".join(limits) or "every key is trusted", [], is_partial=bool(limits))
