"""Builds a test engine from columns in memory."""

import hashlib

import numpy as np

from fedcausal.discovery.pipeline import run_analysis
from fedcausal.independence.decided_tests import DecidedTests
from fedcausal.independence.engine import TestEngine
from fedcausal.independence.verdicts import VerdictRule
from fedcausal.ingest.table import MemoryTable
from fedcausal.privacy.mechanism import DiscreteGaussianMechanism
from fedcausal.protocol.dictionary import Variable, build_dictionary
from fedcausal.protocol.graph_document import TestKey
from fedcausal.protocol.queries import CountQuery, MarginalQuery, MomentQuery, ProfileQuery
from fedcausal.protocol.roster import Cohort, NoisePlan, Roster, RosterCohort, RosterSite
from fedcausal.protocol.settings import SearchSettings, Thresholds
from fedcausal.protocol.test_keys import build_batch
from fedcausal.queries.executor import compute_answers
from fedcausal.queries.registry import check_answer, get_query_price
from fedcausal.simulation.exact_mechanism import ExactMechanism
from fedcausal.simulation.reference import PooledSites, run_reference

QUERIES = (CountQuery(), MarginalQuery(), MomentQuery(), ProfileQuery())


def declare_discrete(name, level_count, variable_type="categorical"):
    return Variable(name, variable_type, tuple(map(str, range(level_count))))


def infer_dictionary(sites, declared=(), subgroups=()):
    """A variable that is not declared is binary if its values are booleans, and else continuous."""
    variables = {
        name: declare_discrete(name, 2, "binary") if values.dtype == bool else Variable(name, "continuous")
        for columns in sites
        for name, values in columns.items()
    }
    variables.update((variable.name, variable) for variable in declared)
    return build_dictionary(variables.values(), subgroups=subgroups)


def build_table(columns, dictionary, block_row_count=8192):
    return MemoryTable(
        {
            name: values.astype(np.uint8 if dictionary.get_variable(name).is_discrete else np.float32)
            for name, values in columns.items()
        },
        block_row_count,
    )


def answer_queries(table, dictionary, noise_seed=0, thread_count=1, wrap_mechanism=None):
    """Return the cohort and its answers by query. A `noise_seed` of None gives exact answers."""
    cohort = Cohort("cohort", table.variable_names, NoisePlan())

    def create_mechanism(query):
        price = get_query_price(cohort, query)
        key = hashlib.sha256(repr((noise_seed, query)).encode()).digest()
        mechanism = (
            ExactMechanism(price, 10) if noise_seed is None else DiscreteGaussianMechanism(key, price, 10)
        )
        return wrap_mechanism(mechanism) if wrap_mechanism else mechanism

    answers = compute_answers(
        table, dictionary, cohort, QUERIES, None, create_mechanism, thread_count=thread_count
    )
    for query, answer in zip(QUERIES, answers, strict=True):
        check_answer(cohort, dictionary, query, answer)
    return cohort, dict(zip(QUERIES, answers, strict=True))


class Study:
    """`sites` holds each cohort's columns. `site_indices` groups the cohorts; by default each is a site."""

    def __init__(self, sites, declared=(), noise_seed=0, site_indices=None, thread_count=1, subgroups=()):
        self.dictionary, self._noise_seed = infer_dictionary(sites, declared, subgroups), noise_seed
        self.tables = [build_table(columns, self.dictionary) for columns in sites]
        self.answers, self.requested_keys, cohorts = [], [], {}
        for index, table in enumerate(self.tables):
            _, answers = answer_queries(
                table, self.dictionary, None if noise_seed is None else (noise_seed, index)
            )
            self.answers.append(answers)
            count = int(answers[CountQuery()]["record_count"][0])
            site_name = f"site_{site_indices[index] if site_indices else index:03d}"
            cohorts.setdefault(site_name, []).append(
                RosterCohort(str(index), table.variable_names, NoisePlan(), count)
            )
        self.roster = Roster(
            self.dictionary, tuple(RosterSite(name, tuple(items)) for name, items in cohorts.items())
        )
        self.engine = TestEngine(self.roster, self, thread_count=thread_count)

    def get_answers(self, keys):
        self.requested_keys.append(keys)
        return [self.answers[int(key.cohort_id)][key.query] for key in keys]

    def create_verdict_rule(self, **thresholds):
        return VerdictRule(len(self.dictionary.names), self.engine.compute_records, Thresholds(**thresholds))

    def search_graph(self, **settings):
        """Run the default pipeline. The roster has no plan, so every test is a moment test."""
        return run_analysis(self.roster, (), SearchSettings(**settings), self, DecidedTests(), thread_count=1)

    def run_planned_search(self):
        """Return the `ReferenceResult` of the same tables with a plan. It has other noise."""
        tables = {f"site_{index:03d}": table for index, table in enumerate(self.tables)}
        return run_reference(PooledSites(self.dictionary, tables, self._noise_seed, thread_count=1))

    def summarize_planned_test(self, x, y, *given):
        """Return what `fedcausal test` gives: the family test if the plan has one."""
        key = TestKey(x, y, given, method="family")
        return self.run_planned_search().inspector.decide_tests([key], Thresholds())[0].summary

    def compute_record(self, x, y, *given):
        return self.engine.compute_records(build_batch([TestKey(x, y, given)], self.dictionary))[0]

    def summarize_test(self, x, y, *given, restriction=(), **thresholds):
        batch = build_batch([TestKey(x, y, given, restriction)], self.dictionary)
        return self.create_verdict_rule(**thresholds).summarize_tests(batch, self.dictionary)[0]


def sample_fork(rng, row_count, slope=0.6, effect=0.0):
    """z causes x and y, and x adds `effect` to y."""
    z = rng.normal(size=row_count)
    x = slope * z + rng.normal(size=row_count)
    return {"x": x, "y": slope * z + effect * x + rng.normal(size=row_count), "z": z}
