"""Exports whose reading depends on several columns, or on the dictionary."""

from contextlib import nullcontext

import numpy as np
import pytest

from fedcausal.ingest.sources.source import open_source
from fedcausal.ingest.table import MemoryTable, load_table
from fedcausal.ingest.validation.missing_codes import check_missing_codes
from fedcausal.protocol.dictionary import Variable, build_dictionary
from fedcausal.protocol.errors import InputError
from tests.site import test_steward_commands
from tests.site.test_steward_commands import run_command, write_export
from tests.support.export_files import FORMATS, read_export, write_files, write_frame

site = test_steward_commands.site


def draw_zeroed_columns(share=0.1, is_shared=True):
    """Both variables have values near 0, and one has only 7 values."""
    generator = np.random.default_rng(0)
    is_zero = generator.random((2, 3000)) < share
    return {
        "age": np.where(is_zero[0], 0, generator.lognormal(size=3000).round(2)),
        "dose": np.where(is_zero[0 if is_shared else 1], 0, generator.integers(1, 8, 3000)),
    }


@pytest.mark.parametrize("suffix", FORMATS)
def test_zero_in_the_same_rows_of_two_variables_is_refused(tmp_path, suffix):
    columns = draw_zeroed_columns()
    with pytest.raises(InputError, match="'age' has 0 in the same rows as 'dose'"):
        read_export(write_frame(tmp_path, suffix, columns))
    assert 0 not in read_export(write_frame(tmp_path, suffix, columns, "missing = [0]"))["age"]
    assert 0 in read_export(write_frame(tmp_path, suffix, columns, "variables.dose.valid = [0]"))["age"]


@pytest.mark.parametrize(
    "kind", ["independent", "mostly_zero", "other_unit", "related", "as_in_the_snapshot"]
)
def test_real_zeros_are_accepted(tmp_path, kind):
    columns = draw_zeroed_columns(0.7 if kind == "mostly_zero" else 0.1, kind != "independent")
    if kind == "other_unit":
        columns["dose"] = 2.2 * columns["age"]
    elif kind == "related":
        columns["dose"] = columns["dose"] * columns["age"] ** 0.5
    earlier = MemoryTable({name: column.astype(np.float32) for name, column in columns.items()})
    path = write_frame(tmp_path, "csv", columns)
    assert 0 in read_export(path, earlier if kind == "as_in_the_snapshot" else None)["age"]


def test_zero_beside_small_values_is_read_as_declared(tmp_path):
    """The values equal those of a real amount (journal/ambiguous-exports.md), so a declaration decides."""
    ages = draw_zeroed_columns()["age"]
    assert np.array_equal(ages, draw_zeroed_columns(is_shared=False)["age"])
    with pytest.raises(InputError, match="'0' is below the lower bound"):
        check_bounded_column(tmp_path, ages, 0.001, None)
    path = write_frame(tmp_path, "csv", {"age": ages, "flag": 1}, "variables.age.missing = [0]")
    assert read_export(path)["age"] == [age or None for age in ages]


@pytest.mark.parametrize("bounds", [(None, None), (0, 365)])
@pytest.mark.parametrize(("mean", "shape"), [(2, 1.5), (1.9, 1.2), (0.7, 0.12), (0.3, 0.05)])
@pytest.mark.parametrize("step", [1, 0.5])
def test_zero_is_an_ordinary_count(tmp_path, mean, shape, bounds, step):
    counts = np.random.default_rng(0).negative_binomial(shape, shape / (shape + mean), 60_000)
    check_bounded_column(tmp_path, step * counts, *bounds)


@pytest.mark.parametrize("row_count", [1000, 60_000])
@pytest.mark.parametrize(
    ("mean", "shape", "lower"), [(12, 1e9, None), (20, 1e9, None), (35, 1e9, None), (20, 80, 0), (30, 40, 0)]
)
def test_zero_inflated_count_needs_no_declaration(tmp_path, mean, shape, lower, row_count):
    generator = np.random.default_rng(0)
    counts = generator.negative_binomial(shape, shape / (shape + mean), row_count)
    check_bounded_column(tmp_path, counts * (generator.random(row_count) < 0.7), lower, None)


@pytest.mark.parametrize(
    ("mean", "deviation", "lower"),
    [(18, 3, 0), (24, 3.5, 0), (33, 6.3, None), (75, 75**0.5, 0)],
    ids=["respiratory_rate", "bicarbonate", "maternal_age", "diastolic_pressure"],
)
def test_zero_below_integer_measurements_is_refused(tmp_path, mean, deviation, lower):
    values = np.random.default_rng(0).normal(mean, deviation, 9000).round()
    # Typing errors raise the variance above the mean.
    with pytest.raises(InputError, match="'score' has 0 in"):
        check_bounded_column(tmp_path, np.r_[values, 1, 2, 180, 200, 220, [0] * 500], lower, None)


def test_counts_with_a_lower_bound_of_zero_may_share_their_zeros(tmp_path):
    generator = np.random.default_rng(0)
    is_admitted = generator.random(3000) < 0.8
    columns = {name: is_admitted * (1 + generator.poisson(2, 3000)) for name in ("stays", "tests")}
    check_clipped_columns(tmp_path, columns, dict.fromkeys(columns, (0, 365)))
    with pytest.raises(InputError, match="same rows"):
        check_clipped_columns(tmp_path, columns, {})


@pytest.mark.parametrize(
    ("scale", "codes"), [([0, 1], [9]), ([0, 1, 2, 3], [7, 8, 9]), ([1, 2, 3, 4, 5, 6, 7], [9])]
)
def test_codes_above_a_short_scale_need_a_declaration(tmp_path, scale, codes):
    columns = {"dose": np.r_[np.resize(scale, 2000), np.repeat(codes, 40)]}
    with pytest.raises(InputError, match=f"'dose' has {', '.join(map(str, codes))} in"):
        read_export(write_frame(tmp_path, "csv", columns))
    for key, expected in (("missing", scale[-1]), ("valid", 9)):
        path = write_frame(tmp_path, "csv", columns, f"variables.dose.{key} = {codes}")
        assert max(read_export(path)["dose"]) == expected


@pytest.mark.parametrize("values", [range(10), [0, 3, 6, 9], [1, 2, 3, 6, 9], [1, 2, *[7, 8, 9] * 5]])
def test_nine_is_accepted_as_a_dose_or_a_score(tmp_path, values):
    check_bounded_column(tmp_path, np.resize(values, 2000), None, None)


def test_small_code_beside_a_short_scale_is_refused(tmp_path):
    doses = np.random.default_rng(0).choice([1, 2, 3, 4, 5, 9], 3000)
    with pytest.raises(InputError, match="'dose' has 9"):
        read_export(write_frame(tmp_path, "csv", {"dose": doses}))


def test_each_variable_can_have_its_own_decimal_mark(tmp_path):
    files = {
        "a.csv": 'age,dose\n41.250,"1,125"\n52.125,"2,500"\n',
        "a.mapping.toml": 'variables.dose.decimal_mark = ","',
    }
    assert read_export(write_files(tmp_path, files)) == {"age": [41.25, 52.125], "dose": [1.125, 2.5]}


def format_quoted_table(header):
    rows = (f'"{number}","other","{number % 2}"' for number in range(1, 31))
    return "\n".join([header, *rows]) + "\n"


def test_fully_quoted_table_of_r_is_read(tmp_path):
    path = write_files(tmp_path, {"a.csv": format_quoted_table('"group","flag"')})
    assert read_export(path) == {"flag": [1, 0] * 15, "group": [2] * 30}


@pytest.mark.parametrize("mapping_text", ["", 'patient_id = "number"'])
def test_numbered_rows_with_an_extra_field_are_refused(tmp_path, mapping_text):
    files = {"a.csv": format_quoted_table('"number","flag"'), "a.mapping.toml": mapping_text}
    with pytest.raises(InputError, match="the row has 3 fields"):
        read_export(write_files(tmp_path, files))


def test_export_without_records_is_no_snapshot(site, tmp_path):
    empty_export = write_export(tmp_path / "empty.csv", row_count=0)
    with pytest.raises(InputError, match="has no records"):
        run_command("snapshot", site.path, empty_export)
    assert site.directory.read_config().newest_snapshot is None


@pytest.mark.parametrize("suffix", FORMATS)
def test_code_below_counts_is_refused_if_an_empty_field_means_zero(tmp_path, suffix):
    counts = np.r_[np.random.default_rng(1).binomial(8, 0.25, 3000), [-1] * 300]
    columns = {"age": 40.0, "dose": np.where(counts == 0, np.nan, counts)}
    with pytest.raises(InputError, match="'dose' has -1 in"):
        read_export(write_frame(tmp_path, suffix, columns, 'variables.dose.codes = { "" = 0 }'))


def check_bounded_column(directory, values, lower, upper):
    dictionary = build_dictionary([Variable("score", "continuous", lower=lower, upper=upper)])
    source = open_source(write_frame(directory, "parquet", {"score": values}), dictionary)
    check_missing_codes(source, source)


def draw_scores():
    generator = np.random.default_rng(2)
    return {
        "free_days": np.r_[(60 - generator.lognormal(1.7, 0.75, 9000)).round().clip(0), [0] * 2000],
        "change": generator.poisson(2, 9000) - generator.binomial(2, 0.4, 9000),
        "dilution": 2.0 ** np.r_[generator.integers(-6, 7, 3000), [7] * 500],
        "saturation": np.r_[(100 - generator.gamma(1.5, 4, 9000)).round(), [0] * 500],
        "pressure": np.r_[generator.normal(130, 15, 9000).round(), [11, 12, 13, 14], [0] * 500],
        "mistyped": np.r_[(100 - generator.gamma(1.5, 4, 9000)).round(), range(1, 100, 3), [0] * 500],
        "years": np.r_[generator.integers(0, 30, 3000), [99] * 300],
        "survey": np.r_[generator.poisson(4, 3000), [-9] * 300],
    }


@pytest.mark.parametrize(
    ("name", "lower", "upper"), [("free_days", 0, 60), ("change", -9, 20), ("dilution", 0, 128)]
)
def test_end_of_a_declared_scale_is_no_code(tmp_path, name, lower, upper):
    check_bounded_column(tmp_path, draw_scores()[name], lower, upper)


@pytest.mark.parametrize(
    ("name", "lower", "upper", "code"),
    [
        ("saturation", 0, 100, 0),
        ("pressure", 0, 300, 0),
        ("mistyped", 0, 100, 0),
        ("years", 0, 99, 99),
        ("survey", -9, 30, -9),
    ],
)
def test_code_within_the_declared_bounds_is_refused(tmp_path, name, lower, upper, code):
    with pytest.raises(InputError, match=f"'score' has {code} in"):
        check_bounded_column(tmp_path, draw_scores()[name], lower, upper)


def test_shared_zeros_of_declared_scales_are_accepted(tmp_path):
    days = draw_scores()["free_days"]
    columns = {"a": days, "b": np.r_[days[:9000][::-1], days[9000:]]}
    dictionary = build_dictionary(Variable(name, "continuous", lower=0, upper=60) for name in columns)
    source = open_source(write_frame(tmp_path, "parquet", columns), dictionary)
    check_missing_codes(source, source)


def test_addition_may_share_the_zeros_that_an_accepted_snapshot_shares(tmp_path):
    columns = draw_zeroed_columns(0.4)
    earlier = MemoryTable({name: column.astype(np.float32) for name, column in columns.items()})
    assert read_export(write_frame(tmp_path, "csv", columns))
    path = write_frame(tmp_path, "csv", draw_zeroed_columns(0.3))
    assert read_export(path, earlier)
    with pytest.raises(InputError, match="same rows"):
        read_export(path, MemoryTable({name: column + 1 for name, column in earlier.columns.items()}))


@pytest.mark.parametrize(
    ("deviation", "limit", "code"), [(1.1, 8000, 9999), (0.3, 20_000, 25_000)], ids=["heap", "gap"]
)
@pytest.mark.parametrize("is_addition", [False, True])
def test_declared_reporting_limit_hides_no_code(tmp_path, deviation, limit, code, is_addition):
    results = np.minimum(900 * np.exp(np.random.default_rng(5).normal(0, deviation, 9000)), limit).round()
    results[:300] = limit
    texts = [f">{limit}" if result == limit else str(result) for result in results]
    mapping_text = f'variables.dose.codes = {{ ">{limit}" = {limit} }}'
    earlier = MemoryTable({"dose": results.astype(np.float32)}) if is_addition else None
    assert read_export(write_frame(tmp_path, "csv", {"dose": texts}, mapping_text), earlier)
    with pytest.raises(InputError, match=f"'dose' has {code} in"):
        read_export(write_frame(tmp_path, "csv", {"dose": texts + [str(code)] * 300}, mapping_text), earlier)


@pytest.mark.parametrize("zero_count", [1, 20])
def test_few_earlier_zeros_excuse_no_shared_zeros_of_an_addition(tmp_path, zero_count):
    columns = {name: column.astype(np.float32) + 1 for name, column in draw_zeroed_columns(0).items()}
    for column in columns.values():
        column[:zero_count] = 0
    with pytest.raises(InputError, match="same rows"):
        read_export(write_frame(tmp_path, "csv", draw_zeroed_columns(0.25)), MemoryTable(columns))


@pytest.mark.parametrize("is_shared", [False, True])
def test_zeros_are_compared_beside_a_clipped_variable_with_missing_values(tmp_path, is_shared):
    columns = draw_zeroed_columns(0.1, is_shared)
    columns["age"][::50] = np.nan
    variables = [Variable("age", "continuous", lower=0, upper=365), Variable("dose", "continuous")]
    path = write_frame(tmp_path, "csv", columns, 'out_of_bounds = "clip"')
    source = open_source(path, build_dictionary(variables))
    with pytest.raises(InputError, match="same rows") if is_shared else nullcontext():
        check_missing_codes(source, source)


def test_shared_zeros_of_inversely_related_amounts_are_accepted(tmp_path):
    columns = draw_zeroed_columns()
    columns["age"] = columns["age"] ** 0.5 * (8 - columns["dose"])
    assert 0 in read_export(write_frame(tmp_path, "csv", columns))["age"]


def test_few_values_beyond_a_declared_limit_are_accepted(tmp_path):
    results = np.r_[np.random.default_rng(0).lognormal(3.4, 0.5, 20_000).round(), [500] * 600, [600] * 3]
    path = write_frame(tmp_path, "csv", {"dose": results}, "variables.dose.valid = [500]")
    assert max(read_export(path)["dose"]) == 600


def check_clipped_columns(directory, columns, bounds, mapping_text="", earlier_columns=None):
    """`bounds` maps a name to (lower, upper). `earlier_columns` are frozen without a check."""
    dictionary = build_dictionary(
        Variable(name, "continuous", lower=lower, upper=upper)
        for name in columns
        for lower, upper in [bounds.get(name, (None, None))]
    )

    def open_columns(values):
        path = write_frame(directory, "csv", values, f'out_of_bounds = "clip"\n{mapping_text}')
        return open_source(path, dictionary)

    earlier_records = load_table(open_columns(earlier_columns)) if earlier_columns else None
    source = open_columns(columns)
    check_missing_codes(source, load_table(source), earlier_records)


@pytest.mark.parametrize(
    "bounds", [{"age": (0.5, 500)}, {"age": (0.1, None), "dose": (1, 7)}], ids=["one", "both"]
)
def test_clipping_hides_no_shared_zeros(tmp_path, bounds):
    columns = draw_zeroed_columns()
    columns["age"][::50] = np.nan
    with pytest.raises(InputError, match="'age' has 0 in the same rows as 'dose'"):
        check_clipped_columns(tmp_path, columns, bounds)
    with pytest.raises(InputError, match="'age' has 0 in the same rows as 'dose'"):
        check_clipped_columns(tmp_path, columns, bounds, earlier_columns=draw_zeroed_columns(0))
    check_clipped_columns(tmp_path, columns, bounds, "variables.age.valid = [0]")
    check_clipped_columns(tmp_path, draw_zeroed_columns(is_shared=False), bounds)


def test_clipped_zeros_are_accepted_if_known_related_or_missing_in_the_other_variable(tmp_path):
    columns, bounds = draw_zeroed_columns(0.3), {"age": (0.1, 20), "dose": (0.5, 20)}
    check_clipped_columns(tmp_path, columns, bounds, earlier_columns=draw_zeroed_columns(0.4))
    check_clipped_columns(tmp_path, columns, bounds, 'variables.dose.out_of_bounds = "missing"')
    columns["dose"] = columns["dose"] * columns["age"] ** 0.5
    columns["age"][0] = 100_000  # Before clipping, this outlier hides the correlation.
    check_clipped_columns(tmp_path, columns, bounds)


@pytest.mark.parametrize("code", [-99, -9, -1, 99])
@pytest.mark.parametrize("is_addition", [False, True])
def test_code_is_refused_if_all_real_values_are_declared(tmp_path, code, is_addition):
    scores = np.random.default_rng(0).integers(1, 6, 2000)
    texts = [f"grade {score}" for score in scores]
    mapping_text = "[variables.dose.codes]\n" + "".join(f'"grade {n}" = {n}\n' for n in range(1, 6))
    earlier = MemoryTable({"dose": scores.astype(np.float32)}) if is_addition else None
    for real_text in ("0", "3", "6"):
        path = write_frame(tmp_path, "csv", {"dose": texts + [real_text] * 500}, mapping_text)
        assert read_export(path, earlier)
    with pytest.raises(InputError, match=f"'dose' has {code} in 20% of its values; the others are 1 to 5"):
        read_export(write_frame(tmp_path, "csv", {"dose": texts + [str(code)] * 500}, mapping_text), earlier)


@pytest.mark.parametrize(
    ("declared_values", "other_values"),
    [
        ([21], [24, 28, 30, 32, 35, 36, 40, 50, 60, 100]),
        ([0, 10], [20, 40, 80, 160, 320, 640, 1280, 2560, 5120]),
        ([0, 5, 10], [20, 40, 80, 160, 320, 640, 1280, 2560]),
        ([0], [10, 20, 40, 60, 80, 120, 160, 240, 250, 500]),
    ],
)
@pytest.mark.parametrize("is_addition", [False, True])
def test_few_doses_beside_declared_values_are_accepted(tmp_path, declared_values, other_values, is_addition):
    doses = np.repeat(declared_values * 10 + other_values, 100)
    earlier = MemoryTable({"dose": doses.astype(np.float32)}) if is_addition else None
    texts = [f"text {dose}" if dose in declared_values else str(dose) for dose in doses]
    mapping_text = "[variables.dose.codes]\n" + "".join(f'"text {n}" = {n}\n' for n in declared_values)
    path = write_frame(tmp_path, "csv", {"dose": texts}, mapping_text)
    assert max(read_export(path, earlier)["dose"]) == other_values[-1]


def test_unconventional_code_is_refused_beside_ten_declared_values(tmp_path):
    scores = list(range(1, 11))
    columns = {"dose": np.repeat([*scores, 1000], 100)}
    with pytest.raises(InputError, match="'dose' has 1000 in"):
        read_export(write_frame(tmp_path, "csv", columns, f"variables.dose.valid = {scores}"))


def test_signed_score_with_declared_upper_values_is_accepted(tmp_path):
    scores = np.random.default_rng(0).binomial(6, 0.5, 2000) - 3
    path = write_frame(tmp_path, "csv", {"dose": scores}, "variables.dose.valid = [0, 1, 2, 3]")
    assert min(read_export(path)["dose"]) == -3


@pytest.mark.parametrize(
    ("has_tail", "added_values", "is_accepted"),
    [
        (True, [99], True),
        (True, [99] * 3, False),
        (True, [999], False),
        (True, [-9], False),
        (False, [99], False),
    ],
)
def test_addition_may_continue_a_clipped_tail(tmp_path, has_tail, added_values, is_accepted):
    stays = np.random.default_rng(0).lognormal(1.6, 1, 20_000).round()
    earlier_columns = {"stay": stays if has_tail else stays % 31}
    columns = {"stay": np.r_[stays[stays < 30][:30], added_values]}
    with nullcontext() if is_accepted else pytest.raises(InputError, match=f"has {added_values[0]} in"):
        check_clipped_columns(tmp_path, columns, {"stay": (0, 30)}, earlier_columns=earlier_columns)
