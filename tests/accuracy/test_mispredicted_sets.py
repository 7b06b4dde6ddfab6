"""A separating set for which the pooled matrix predicts a strong dependence."""

import pytest

from benchmarks.shifted_studies import ADDRESSES
from checker.plan import RunDirectory
from checker.study import StudySize, prepare_run
from fedcausal.protocol.roster import NoisePlan
from fedcausal.simulation.local_study import open_study
from fedcausal.simulation.reference import PooledSites, open_tables, run_reference

# The export prices of the checker's sites: site_02 is quarterly, and site_05 has the tight budget.
EXPORT_RHOS = {
    "site_01": 0.1249999375,
    "site_02": 0.031249984375,
    "site_03": 0.1249999375,
    "site_04": 0.1249999375,
    "site_05": 0.08 * 0.99999375,
}


@pytest.mark.parametrize("noise_seed", [85, 103])
def test_imprecise_test_that_refutes_the_pooled_matrix_leaves_no_false_edge(tmp_path, noise_seed):
    """`sex` and `lab_6` separate `category_2` from `lab_5`, which only 2 of the 5 sites hold.

    Given that set, the pooled matrix has 0.2. The moment test allows 0.05 to 0.08, which is about the effect
    given the parents of the sampled orders.
    """
    directory = RunDirectory(tmp_path)
    prepare_run(directory, 2, StudySize(site_count=5, variable_count=8, row_count=150_000), ADDRESSES)
    study = open_study(directory.study_directory)
    noise_plans = {name: NoisePlan(rho, floor_share=5 * rho) for name, rho in EXPORT_RHOS.items()}
    sites = PooledSites(study.dictionary, open_tables(study, list(EXPORT_RHOS)), noise_seed, noise_plans, 1)

    edges = run_reference(sites).graph.edges

    adjacent_pairs = [{edge.source, edge.target} for edge in edges if edge.status == "adjacent"]
    assert {"category_2", "lab_5"} not in adjacent_pairs
    assert {"lab_5", "lab_6"} in adjacent_pairs
