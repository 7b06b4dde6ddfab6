"""Runs the next stage on the answers so far, while the sites compute the rest.

Its result is discarded. The engine keeps the moment tests and the pooled predictions, which depend on no
family answer, and most of which the real stage needs again. See journal/derivation-speed.md.
"""

from fedcausal.discovery.engine import search_graph
from fedcausal.discovery.inputs import read_inputs
from fedcausal.discovery.planning import load_plan_evidence
from fedcausal.discovery.skeleton.round_plan import plan_round
from fedcausal.independence.engine import TestEngine
from fedcausal.independence.records import Records
from fedcausal.protocol.plans import is_complete
from fedcausal.protocol.settings import SearchSettings
from fedcausal.protocol.tester import TestBatch
from fedcausal.runtime.background_task import check_cancellation
from fedcausal.runtime.garbage_collection import reduce_collection_frequency


@reduce_collection_frequency()
def precompute_next_stage(engine: TestEngine, settings: SearchSettings) -> None:
    """The stage is the next round of the engine's plan, or else a search with `settings`."""

    def get_records(batch: TestBatch) -> Records:
        check_cancellation()
        return engine.compute_planned_records(batch)

    inputs, plan = read_inputs(engine, get_records), engine.roster.plan
    if plan is None or is_complete(plan):
        _ = engine.notes
        search_graph(inputs, settings, lambda _: check_cancellation())
    elif evidence := load_plan_evidence(inputs):
        plan_round(evidence, is_repair=bool(plan.rounds))
