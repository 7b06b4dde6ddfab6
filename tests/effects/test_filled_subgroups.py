"""`applies_if` on columns that have real values outside the subgroup, where the effect is the opposite."""

import numpy as np
import pytest

from fedcausal.effects.estimator import EffectEstimator
from fedcausal.effects.results import EffectRefusedError
from fedcausal.ingest.table import MISSING_CODE, MemoryTable
from fedcausal.protocol.dictionary import Subgroup, Variable, build_dictionary
from fedcausal.simulation.reference import PooledSites


def create_estimator(declared_names, row_count=60_000, subgroup_share=0.5, filled_sites=range(4)):
    """The odds ratios of `drug` and `dose` on `injury` are 0.7 with diabetes, and 3 without."""
    tables = {}
    for site in range(4):
        rng = np.random.default_rng([1, site])
        diabetes, drug = rng.random((2, row_count)) < [[subgroup_share], [0.3]]
        dose, *others = rng.standard_normal((12, row_count), np.float32)
        injury = rng.logistic(size=row_count) < np.log(np.where(diabetes, 0.7, 3)) * (drug + dose) - 2
        flags = {"diabetes": diabetes, "drug": drug, "injury": injury}
        columns = {name: values.astype(np.uint8) for name, values in flags.items()} | {"dose": dose}
        for name in declared_names if site not in filled_sites else ():
            columns[name][~diabetes] = MISSING_CODE if name in flags else np.nan
        tables[str(site)] = MemoryTable(columns | {f"lab{i}": values for i, values in enumerate(others)})
    dictionary = build_dictionary(
        [
            Variable(name, "binary", ("0", "1")) if name in flags else Variable(name, "continuous")
            for name in tables["0"].variable_names
        ],
        subgroups=[Subgroup(name, "diabetes", ("1",)) for name in declared_names],
    )
    sites = PooledSites(dictionary, tables, 1, thread_count=1)
    return EffectEstimator(sites.build_roster()[0], sites)


@pytest.mark.parametrize("given", [[], ["diabetes"]])
@pytest.mark.parametrize(
    ("pair", "declared_names"),
    [
        (("drug", "injury"), ["drug", "injury"]),
        (("drug", "injury"), ["drug"]),
        (("drug", "injury"), ["injury"]),
        (("dose", "injury"), ["dose"]),
        (("dose", "lab0"), ["dose", "lab0"]),
    ],
)
def test_real_values_outside_the_subgroup_are_refused(pair, declared_names, given):
    with pytest.raises(EffectRefusedError, match=f"{declared_names[0]} exists only where diabetes is 1, but"):
        create_estimator(declared_names).estimate_effects(*pair, given)


@pytest.mark.parametrize(("row_count", "subgroup_share"), [(5000, 0.02), (5000, 0.9), (60_000, 0.97)])
def test_real_values_are_refused_if_the_subgroup_or_its_complement_is_small(row_count, subgroup_share):
    with pytest.raises(EffectRefusedError, match="applies_if does not filter records"):
        create_estimator(["drug", "injury"], row_count, subgroup_share).estimate_effects("drug", "injury")


def test_title_names_no_subgroup_if_every_site_suppresses_its_complement():
    effect = create_estimator(["drug", "injury"], 3000, 0.97).estimate_effects("drug", "injury")[-1]
    assert effect.title == "Odds ratio of injury for drug"


def test_only_the_site_with_real_values_outside_the_subgroup_is_left_out():
    effect = create_estimator(["drug", "injury"], filled_sites=[2]).estimate_effects("drug", "injury")[-1]
    assert effect.title.endswith("where diabetes is 1") and [site.site for site in effect.absent_sites] == [
        "2"
    ]
    assert effect.combined.estimate == pytest.approx(0.7, abs=0.05) and effect.combined.upper < 1
