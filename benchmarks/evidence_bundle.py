"""Time writing an evidence bundle against its limits: python benchmarks/evidence_bundle.py DIRECTORY.

The bundle holds 200 MB of answers and 300 MB of test segments, of random bytes.
"""

import hashlib
import sys
import tempfile
import time
import tracemalloc
import zlib

import numpy as np

from fedcausal.evidence.bundle.archive import BundleContent, write_bundle
from fedcausal.protocol.answers import AnswerKey, SignedAnswer
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.graph_document import GraphDocument
from fedcausal.protocol.queries import MomentQuery
from fedcausal.protocol.roster import Roster
from fedcausal.protocol.settings import SearchSettings

BLOCK = np.random.default_rng(0).bytes(10_000_000)
BLOCK_COUNT = 50


def write_test_bundle(file):
    empty = dict.fromkeys(
        ("sites", "excluded_sites", "variables", "edges", "separated", "never_observed"), ()
    )
    graph = GraphDocument(roster_version="", settings=SearchSettings(), **empty)
    answers = (
        SignedAnswer(AnswerKey(str(index), "", MomentQuery()), BLOCK, bytes(64)) for index in range(20)
    )
    roster = Roster(Dictionary(()), ())
    write_bundle(file, BundleContent(graph, roster, [], [], answers, [BLOCK] * 30))


def write_blocks_with_checksums(file):
    for _ in range(BLOCK_COUNT):
        hashlib.sha256(BLOCK)
        zlib.crc32(BLOCK)
        file.write(BLOCK)


def measure_seconds(write_content):
    with tempfile.TemporaryFile(dir=sys.argv[1]) as file:
        start = time.perf_counter()
        write_content(file)
        return time.perf_counter() - start


if __name__ == "__main__":
    for _ in range(3):
        print(
            f"bundle {measure_seconds(write_test_bundle):.2f} s; "
            f"SHA-256, CRC-32 and write alone {measure_seconds(write_blocks_with_checksums):.2f} s"
        )
    tracemalloc.start()
    measure_seconds(write_test_bundle)
    print(f"peak allocation {tracemalloc.get_traced_memory()[1] / 1e6:.0f} MB")
