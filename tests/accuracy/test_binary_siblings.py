"""Two binary effects of a strong continuous cause, in a study with little noise."""

from scipy.special import expit

from testbed.accuracy_cases import add_noise
from testbed.accuracy_harness import Case, find_errors, search_case


def generate_columns(rng, row_count, site_index):
    def draw_flags(logits):
        return rng.random(row_count) < expit(logits)

    age = rng.normal(size=row_count)
    flag = draw_flags(-2 + 0.66 * (age - 0.3).clip(min=0))
    marker = add_noise(rng, -0.63 * age - 0.64 * flag) / 1.22
    x = draw_flags(-2.4 - 0.69 * age + 2.31 * flag - 1.16 * marker)
    y = draw_flags(-2.1 + 0.83 * age - 1.35 * flag + 1.05 * marker)
    other = draw_flags(-1.4 + 0.75 * age - 1.25 * flag)
    score = add_noise(rng, 0.51 * (age - 0.3).clip(min=0) + 1.2 * flag + 1.08 * x + 0.9 * other)
    event = draw_flags(-0.7 + 1.09 * age + 1.48 * flag + 1.92 * x)
    columns = {"age": age, "flag": flag, "marker": marker, "x": x, "y": y}
    return columns | {"other": other, "score": score, "event": event}


CASE = Case(
    generate_columns,
    " ".join(f"{cause}>{name}" for cause in ("age", "flag") for name in ("marker", "x", "y", "other"))
    + " age>flag age>score age>event flag>score flag>event marker>x marker>y x>score x>event other>score",
)


def test_binary_effects_of_a_strong_cause_get_no_edge():
    errors = [find_errors(CASE, search_case(CASE, (400_000,) * 3, seed).graph) for seed in range(1, 4)]

    assert not any("false" in item for item in errors), errors
