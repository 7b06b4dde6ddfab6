"""A default search on generated tables, with the sites' answers stored between runs of a benchmark.

The rows are generated only when the search asks for an answer that is not stored.
"""

import hashlib
import tempfile
import time
from functools import cached_property
from pathlib import Path
from typing import NamedTuple

import msgspec

import fedcausal
from fedcausal.protocol.answers import AnswerKey
from fedcausal.protocol.encoding import decode_arrays, encode_canonical
from fedcausal.protocol.files import write_atomically
from fedcausal.protocol.graph_document import GraphDocument
from fedcausal.protocol.queries import Query
from fedcausal.protocol.roster import ANSWER_CODE_VERSION, ExcludedSite, NoisePlan, RosterSite
from fedcausal.runtime.cores import count_usable_cores
from fedcausal.simulation.reference import PooledSites, run_reference

ANSWER_CODE_PATTERNS = ("queries/**/*.py", "privacy/*.py", "protocol/*queries.py")


class TimedSearch(NamedTuple):
    graph: GraphDocument
    # Generating rows and computing or loading answers.
    answer_seconds: float
    search_seconds: float


def add_search_options(parser, seeds):
    parser.add_argument("--seeds", type=int, nargs="+", default=seeds, help="tune on 1 to 99 only")
    parser.add_argument("--threads", type=int, default=count_usable_cores())
    parser.add_argument("--cache", type=Path, metavar="DIRECTORY", help="store the answers here")


def search_tables(dictionary, tables, seed, thread_count, cache_directory=None):
    """`seed` selects the privacy noise; None gives none."""
    with tempfile.TemporaryDirectory() as temporary_directory:
        sites = CachedSites(
            dictionary, tables, seed, thread_count, cache_directory or Path(temporary_directory)
        )
        start_time = time.perf_counter()
        graph = run_reference(sites).graph
    return TimedSearch(graph, sites.answer_seconds, time.perf_counter() - start_time - sites.answer_seconds)


def hash_answer_code():
    package = Path(fedcausal.__file__).parent
    digest = hashlib.sha256(encode_canonical([ANSWER_CODE_VERSION, NoisePlan()]))
    for path in sorted(path for pattern in ANSWER_CODE_PATTERNS for path in package.glob(pattern)):
        digest.update(path.read_bytes())
    return digest.hexdigest()[:12]


def hash_study(dictionary, tables, seed):
    """Identify a generator and its parameters by the sizes, and the first block of the widest table."""
    shapes = [(name, table.row_count, table.variable_names) for name, table in tables.items()]
    digest = hashlib.sha256(encode_canonical([dictionary.variables, shapes, seed]))
    widest = max(tables.values(), key=lambda table: len(table.variable_names))
    for column in widest.read_block(0, widest.variable_names):
        digest.update(column)
    return digest.hexdigest()[:12]


class CachedSites(PooledSites):
    """Gives the same roster and answers as `PooledSites`. Several processes may share a directory.

    The plan is derived each time, so a change of the method needs the rows for its new families.
    """

    def __init__(self, dictionary, tables, seed, thread_count, cache_directory):
        super().__init__(dictionary, {}, seed, thread_count=thread_count)
        self._tables, self._bodies, self.answer_seconds = tables, {}, 0.0
        self._directory = cache_directory / f"{hash_study(dictionary, tables, seed)}-{hash_answer_code()}"
        self._directory.mkdir(parents=True, exist_ok=True)
        for path in self._directory.glob("*.answers"):
            entries = msgspec.msgpack.decode(path.read_bytes(), type=list[tuple[str, Query, bytes]])
            self._bodies.update(((site, query), body) for site, query, body in entries)

    @cached_property
    def _pooled_sites(self):
        sites = PooledSites(self.dictionary, self._tables, self._seed, thread_count=self.thread_count)
        for (site, query), body in self._bodies.items():
            sites.bodies[site][query] = body
        return sites

    def list_sites(self):
        start_time, path = time.perf_counter(), self._directory / "roster"
        if not path.exists():
            write_atomically(path, msgspec.msgpack.encode(self._pooled_sites.list_sites()))
        stored_type = tuple[list[RosterSite], list[ExcludedSite]]
        sites, excluded_sites = msgspec.msgpack.decode(path.read_bytes(), type=stored_type)
        self.answer_seconds += time.perf_counter() - start_time
        return sites, excluded_sites

    def get_answers(self, keys: list[AnswerKey]):
        start_time = time.perf_counter()
        if missing_keys := [key for key in keys if (key.site, key.query) not in self._bodies]:
            self._pooled_sites.get_answers(missing_keys)
            self._store_new_answers()
        answers = [decode_arrays(self._bodies[key.site, key.query]) for key in keys]
        self.answer_seconds += time.perf_counter() - start_time
        return answers

    def _store_new_answers(self):
        entries = [
            (site, query, body)
            for site, bodies in self._pooled_sites.bodies.items()
            for query, body in bodies.items()
            if (site, query) not in self._bodies
        ]
        self._bodies.update(((site, query), body) for site, query, body in entries)
        content = msgspec.msgpack.encode(entries)
        write_atomically(self._directory / f"{hashlib.sha256(content).hexdigest()[:16]}.answers", content)
