"""Seeded mutations of what sites and analysts send. Each is refused by name or is served."""

import random
from contextlib import suppress

import msgspec
import numpy as np
import pytest

from fedcausal.api import endpoints as api
from fedcausal.discovery.pipeline import run_analysis
from fedcausal.discovery.planning import derive_plan_round
from fedcausal.independence.decided_tests import DecidedTests
from fedcausal.protocol.encoding import decode_arrays, encode_arrays
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.graph_document import TestKey, decode_graph, encode_graph
from fedcausal.protocol.plans import iterate_derivations
from fedcausal.protocol.settings import Knowledge, SearchSettings
from fedcausal.queries.registry import check_answer
from fedcausal.simulation.reference import PooledSites
from fedcausal.simulation.synthetic.model import generate_model
from fedcausal.simulation.synthetic.scenarios import get_scenario
from testbed.scripted_site import DICTIONARY

EXTREME_VALUES = (0, 1, -1, 2, 255, 1e-300, 1e-40, 1e14, -1e14, 1e41, np.inf, np.nan)


def mutate_bytes(content, generator):
    # Headers are at the start, so small positions are more likely.
    position = int(len(content) * generator.random() ** generator.choice([1, 4]))
    inserted = generator.randbytes(generator.randrange(3))
    return content[:position] + inserted + content[position + generator.choice([0, len(inserted), 2]) :]


def mutate_values(arrays, generator):
    name = generator.choice(sorted(arrays))
    array = arrays[name].copy()
    is_changed = (
        np.random.default_rng(generator.getrandbits(32)).random(array.shape) < generator.random() ** 2
    )
    with np.errstate(all="ignore"):
        array[is_changed] = np.array(generator.choice(EXTREME_VALUES)).astype(array.dtype)
    return {**arrays, name: array}


class MutatedAnswers:
    """Mutates the first site's answers, and keeps each mutation that the coordinator's checks accept."""

    def __init__(self, sites, roster, generator):
        self._sites, self._roster, self._generator = sites, roster, generator
        self._answers = {}
        self.accepted_count = 0

    def get_round_content(self, plan_round):
        return self._sites.get_round_content(plan_round)

    def get_answers(self, keys):
        site = self._roster.sites[0]
        for key, arrays in zip(keys, self._sites.get_answers(keys), strict=True):
            if key not in self._answers:
                self._answers[key] = self._mutate_answer(key, arrays) if key.site == site.name else arrays
        return [self._answers[key] for key in keys]

    def _mutate_answer(self, key, arrays):
        for _ in range(4):
            with suppress(InputError):
                if self._generator.random() < 0.5:
                    mutated = decode_arrays(mutate_bytes(encode_arrays(arrays), self._generator))
                else:
                    mutated = decode_arrays(encode_arrays(mutate_values(arrays, self._generator)))
                check_answer(self._roster.sites[0].cohorts[0], self._roster.dictionary, key.query, mutated)
                arrays, self.accepted_count = mutated, self.accepted_count + 1
        return arrays


@pytest.mark.filterwarnings("ignore::RuntimeWarning")
@pytest.mark.parametrize("scenario_name", ["combined", "discrete_network"])
def test_no_accepted_answer_of_one_site_makes_a_search_or_its_plan_fail(scenario_name, seeds=range(25)):
    model = generate_model(
        get_scenario(scenario_name, site_count=3, variable_count=12, total_row_count=90_000), 1
    )
    sites = PooledSites(model.dictionary, {name: model.get_table(name) for name in model.site_names}, 1)
    roster, accepted_count = sites.build_roster()[0], 0
    for seed in seeds:
        source = MutatedAnswers(sites, roster, random.Random(seed))
        graph = run_analysis(roster, (), SearchSettings(), source, DecidedTests(), thread_count=1)
        assert decode_graph(encode_graph(graph)) == graph, seed
        for sources, _ in iterate_derivations(roster):
            derive_plan_round(sources, source, thread_count=1)
        accepted_count += source.accepted_count
    assert accepted_count > len(seeds)


def test_mutated_analyst_requests_never_cause_a_server_error(cluster, create_site):
    create_site().start()
    version, names = cluster.wait_for_graph(cluster.submit_search()).roster_version, DICTIONARY.names
    knowledge = Knowledge((names[:1], names[1:3]), (1,), ((names[2], names[3]),), ((names[0], names[1]),))
    tests = api.TestRequest((TestKey(names[0], names[1], names[2:4], names[4:5]),))
    requests = [
        (
            "PUT",
            "/v1/schedules/fuzzed",
            api.ScheduleRequest("02:00", SearchSettings(knowledge=knowledge), True),
        ),
        ("POST", f"/v1/rosters/{version}/tests/find", tests),
        ("POST", f"/v1/rosters/{version}/tests/decide", tests),
    ]
    credential, generator, status_codes = cluster.analyst.credential, random.Random(0), set()
    for _ in range(300):
        method, path, request = generator.choice(requests)
        content = mutate_bytes(msgspec.json.encode(request), generator)
        headers = {"Authorization": f"Bearer {credential.token}"}
        status_codes.add(
            cluster.http.request(
                method, credential.urls[0] + path, content=content, headers=headers
            ).status_code
        )
    api.DELETE_SCHEDULE.call(cluster.analyst, name="fuzzed")
    assert status_codes == {200, 204, 400}
