"""Real sites, run in threads, against a fake coordinator."""

import shutil
import threading

import numpy as np

from fedcausal.ingest.table import MemoryTable
from fedcausal.privacy.ledger import read_chain
from fedcausal.privacy.prices import BudgetOptions
from fedcausal.protocol.dictionary import Variable, build_dictionary
from fedcausal.protocol.epochs import Price
from fedcausal.protocol.family_queries import Curve, Family, Levels, build_family_query
from fedcausal.protocol.queries import SUMMARY_QUERIES
from fedcausal.site.lifecycle.enrolment import approve_study, enrol_site
from fedcausal.site.lifecycle.snapshots import take_snapshot
from fedcausal.site.lifecycle.state import Approval
from fedcausal.site.service.startup import serve_site
from fedcausal.site.storage.directory import SiteDirectory
from tests.support.fake_coordinator import WAIT_TIMEOUT, FakeCoordinator

SECRET = bytes(range(32))
DICTIONARY = build_dictionary(
    [
        *(Variable(name, "continuous") for name in ("age", "bmi", "crp")),
        *(Variable(name, "binary", ("0", "1")) for name in ("diabetes", "event", "female")),
        Variable("grade", "ordinal", ("low", "middle", "high")),
    ]
)
SCREENING_QUERIES = tuple(SUMMARY_QUERIES.values())


def build_event_query(round_name, draw=0, price=None, regressor="age"):
    """Each `draw` gives another query, with fresh noise on nearly the same sums."""
    terms = ((Levels("diabetes"),), (Curve(regressor),))
    family = Family(Levels("event"), terms, "logit", (0.0, 0.5, draw / 1e4))
    return build_family_query([family], round_name, price)


PLAN_QUERIES = (build_event_query("families"), build_event_query("follow_up"))
# One query for each round.
SEARCH_QUERIES = (*SCREENING_QUERIES, *PLAN_QUERIES)
# Each takes a hundredth of the default yearly allowance.
FIT_PRICE = Price(0.0002, 0.001)
FIT_QUERIES = tuple(build_event_query("fit", draw, FIT_PRICE) for draw in range(120))


def generate_columns(seed=0, row_count=20_000):
    generator = np.random.default_rng(seed)
    factor = generator.normal(size=row_count)
    columns = {}
    for variable in DICTIONARY.variables:
        values = factor + generator.normal(size=row_count)
        if variable.is_discrete:
            columns[variable.name] = np.digitize(values, [0, 1][: len(variable.levels) - 1]).astype(np.uint8)
        else:
            columns[variable.name] = (50 + 10 * values).astype(np.float32)
    columns["crp"][generator.random(row_count) < 0.2] = np.nan
    return columns


def generate_table(seed=0, row_count=20_000):
    return MemoryTable(generate_columns(seed, row_count))


class Site:
    def __init__(self, path):
        self.path = path
        self.directory = SiteDirectory(path)
        self.error = None
        self._thread = None

    def approve(self, lifetime_rho=1.0, variable_names=DICTIONARY.names, **options):
        approve_study(self.path, Approval(variable_names, BudgetOptions(lifetime_rho, **options)))

    def start(self):
        self.error, self._stop_event = None, threading.Event()
        self._thread = threading.Thread(target=self._serve, daemon=True)
        self._thread.start()
        return self

    def stop(self):
        if self._thread:
            self._stop_event.set()
            self.wait_for_exit()

    def wait_for_exit(self):
        self._thread.join(WAIT_TIMEOUT)
        assert not self._thread.is_alive()
        self._thread = None
        return self.error

    def get_spending(self):
        signing_key = self.directory.read_keys().signing_key
        return read_chain(self.directory.ledger_path, "north", signing_key).get_spending()

    def _serve(self):
        try:
            serve_site(self.path, self._stop_event)
        except BaseException as error:
            self.error = error


class Network:
    """One site identity, which may have several directories, and its coordinator."""

    def __init__(self, directory):
        self.directory = directory
        self.coordinator = FakeCoordinator(directory, DICTIONARY)
        self._sites = []

    def create_site(self, table=None, secret=SECRET, checkpoint_path=None, **approval):
        site = self._add_site()
        enrol_site(site.path, self.coordinator.invitation, secret, checkpoint_path)
        # An existing checkpoint lists the additions, which the first export must not replace.
        is_new = site.directory.read_config().newest_snapshot is None
        take_snapshot(site.path, table or generate_table(), DICTIONARY, may_shrink=is_new)
        site.approve(**approval)
        return site

    def copy_site(self, site):
        copy = self._add_site()
        shutil.copytree(site.path, copy.path)
        return copy

    def close(self):
        for site in self._sites:
            site.stop()
        self.coordinator.close()

    def _add_site(self):
        self._sites.append(Site(self.directory / f"site-{len(self._sites)}"))
        return self._sites[-1]
