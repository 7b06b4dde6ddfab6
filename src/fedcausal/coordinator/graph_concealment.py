"""Conceals an encoded graph in a replica's thread, which never holds the interpreter lock for long.

Decoding the whole graph of 1,000 variables in one call would stop consensus for about a second.
"""

import time
from typing import Any

import msgspec
from msgspec import Raw
from msgspec.structs import replace

from fedcausal.evidence.concealment import Concealment
from fedcausal.protocol.graph_document import Edge, Separation, decode_graph, encode_graph

_FINDING_DECODERS: dict[str, msgspec.json.Decoder[Any]] = {
    "edges": msgspec.json.Decoder(Edge),
    "separated": msgspec.json.Decoder(Separation),
}
# They take about a millisecond. The event loop would otherwise wait 5 ms after each of its system calls.
_FINDINGS_PER_STEP = 256


def conceal_encoded_graph(content: bytes, concealment: Concealment) -> bytes:
    """Return the encoding of `concealment.conceal_graph` of the graph."""
    fields = msgspec.json.decode(content, type=dict[str, Raw])
    findings = {
        name: _conceal_findings(fields[name], decoder, concealment)
        for name, decoder in _FINDING_DECODERS.items()
    }
    remainder = decode_graph(msgspec.json.encode(fields | dict.fromkeys(findings, ())))
    return encode_graph(replace(concealment.conceal_graph(remainder), **findings))


def _conceal_findings(
    encoded: Raw, decoder: msgspec.json.Decoder[Any], concealment: Concealment
) -> list[Raw]:
    """Each element of the result is a run of findings, separated by commas."""
    items, runs = msgspec.json.decode(encoded, type=list[Raw]), []
    for start in range(0, len(items), _FINDINGS_PER_STEP):
        step = items[start : start + _FINDINGS_PER_STEP]
        concealed = [concealment.conceal_finding(decoder.decode(item)) for item in step]
        runs.append(Raw(msgspec.json.encode(concealed)[1:-1]))
        time.sleep(0)
    return runs
