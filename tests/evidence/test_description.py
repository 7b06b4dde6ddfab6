import numpy as np
import pytest

from fedcausal.independence.decided_tests import DecidedTests
from fedcausal.independence.inspection import Inspector
from fedcausal.ingest.table import MemoryTable
from fedcausal.protocol.errors import InputError, NotFoundError
from testbed.site_populations import ERRORS, create_sites, describe_sites, draw_columns, plant_error


def draw_study(seed, site_count=3, row_count=50_000, shift=0.1):
    generator = np.random.default_rng(seed)
    return {f"h{index}": draw_columns(generator, row_count, shift) for index in range(site_count)}


@pytest.fixture(scope="module")
def study():
    return draw_study(1)


@pytest.fixture(scope="module")
def sites(study):
    return create_sites(study, 1)


def pool_column(study, name):
    return np.concatenate([columns[name] for columns in study.values()])


def list_findings(description):
    return [(item.variable, item.site, item.kind) for item in description.differences]


def assert_close(estimate, truth):
    assert abs(estimate.value - truth) < 3 * estimate.noise


def test_overall_and_site_summaries_match_the_records(study, sites):
    crp, stage = describe_sites(sites, variables=("crp", "stage")).summaries
    values = pool_column(study, "crp")
    assert_close(crp.count, np.isfinite(values).sum())
    assert_close(crp.missing_share, np.isnan(values).mean())
    for estimate, truth in zip(crp.quartiles, np.nanquantile(values, [0.25, 0.5, 0.75]), strict=True):
        assert_close(estimate, truth)
        assert estimate.noise < 0.05 * truth
    for index, estimate in enumerate(stage.level_shares.values()):
        assert_close(estimate, np.mean(pool_column(study, "stage") == index))
    assert stage.missing_share.value == 0 < stage.missing_share.max_suppressed < 0.02
    for item in describe_sites(sites, variables=("weight",), by_site=True).summaries:
        assert_close(item.quartiles[1], np.nanmedian(study[item.group]["weight"]))


def test_a_median_among_zeros_is_zero(sites):
    [admissions] = describe_sites(sites, variables=("admissions",)).summaries
    assert [item.value for item in admissions.quartiles[:2]] == [0, 0]


@pytest.mark.parametrize("by", ["diabetes", "stage"])
def test_group_summaries_match_the_records(study, sites, by):
    summaries = describe_sites(sites, variables=("weight", "hypertension"), by=by).summaries
    codes, weights, has_hypertension = (pool_column(study, name) for name in (by, "weight", "hypertension"))
    level_count = codes.max() + 1
    assert len(summaries) == 2 * level_count
    for level in range(level_count):
        weight, hypertension, is_member = summaries[level], summaries[level_count + level], codes == level
        assert_close(weight.mean, np.nanmean(weights[is_member]))
        assert_close(weight.missing_share, np.isnan(weights[is_member]).mean())
        assert_close(hypertension.level_shares["1"], has_hypertension[is_member].mean())
        difference = (np.nanmean(weights[is_member]) - np.nanmean(weights[codes == 0])) / np.nanstd(weights)
        assert (weight.mean.standardized_difference or 0) == pytest.approx(difference, abs=0.03)


def test_invalid_requests_name_their_cause(sites):
    with pytest.raises(InputError, match="'ldl' is continuous"):
        describe_sites(sites, by="ldl")
    with pytest.raises(InputError, match="not both"):
        describe_sites(sites, by="female", by_site=True)
    with pytest.raises(NotFoundError, match="lld"):
        describe_sites(sites, variables=("lld",))


@pytest.mark.parametrize("seed", [2, 3, 4])
def test_population_differences_raise_no_finding(seed):
    assert not describe_sites(create_sites(draw_study(seed, 5, 20_000, shift=0.25), seed)).differences


@pytest.mark.parametrize(
    "error_names",
    [
        ["LDL in mg/dL", "Weight in pounds", "Temperature in Fahrenheit", "Score in percent"],
        ["Diabetes inverted", "Ethnicity in reverse order", "Stage shifted by one", "No smoker recorded"],
        ["10% of hemoglobin is 0", "10% of weight is 999", "45% of glucose is imputed"],
    ],
)
def test_only_the_site_with_the_error_is_named(study, error_names):
    columns = study["h1"]
    for error_name in error_names:
        columns = plant_error(columns, error_name)
    expected = sorted((ERRORS[name][0], "h1", ERRORS[name][1]) for name in error_names)
    assert list_findings(describe_sites(create_sites(study | {"h1": columns}, 1))) == expected


def test_an_addition_in_another_unit_is_named_in_the_notes(study):
    sites, columns = create_sites(study, 1), draw_study(5, 1, 10_000)["h0"]
    columns = plant_error(columns, "LDL in mg/dL")
    table = MemoryTable({name: v if v.dtype == np.uint8 else v.astype("f4") for name, v in columns.items()})
    sites.add_cohort("h2", table)
    [note] = Inspector(sites.build_summary_roster(), sites, DecidedTests()).load_engine().notes
    assert note.startswith("Data check: 'ldl' in a smaller cohort at 'h2' may have another unit")


@pytest.mark.parametrize("request_fields", [{}, {"by_site": True}, {"by": "female"}])
def test_no_number_depends_on_a_withheld_site(study, sites, request_fields):
    other_sites = create_sites(study | {"h1": plant_error(draw_study(6, 1)["h0"], "LDL in mg/dL")}, 1)
    first, second = (describe_sites(item, ("h1",), **request_fields) for item in (sites, other_sites))
    assert first.summaries == second.summaries and first.differences == second.differences == ()
    assert first.withheld_sites == ("h1",)
    assert not describe_sites(sites, ("h0", "h1", "h2"), **request_fields).list_rows()
