"""Small generators with known DAGs, written without the project's simulator."""

from functools import partial

import numpy as np
from scipy.special import expit

from testbed.accuracy_harness import Case

CASES = {}
FORK = "z>x z>y"
COLLIDER = "x>z y>z z>w"


def register_case(edges, **options):
    def register(generate):
        CASES[generate.__name__.removeprefix("generate_")] = Case(generate, edges, **options)
        return generate

    return register


def draw_linear(edges, rng, row_count, site_index, coefficient=0.6):
    """Return linear Gaussian columns. Edges are in causal order, and names that start with L are latent."""
    columns = {}
    for index, word in enumerate(edges.split()):
        cause, effect = word.split(">")
        for name in (cause, effect):
            if name not in columns:
                columns[name] = rng.normal(size=row_count)
        columns[effect] += coefficient * (1 + 0.13 * (index % 4)) * columns[cause]
    return {name: values for name, values in columns.items() if not name.startswith("L")}


def draw_binary(rng, logits):
    return rng.random(len(logits)) < expit(logits)


def draw_levels(rng, probabilities):
    return (rng.random((len(probabilities), 1)) > probabilities.cumsum(axis=1)[:, :-1]).sum(axis=1)


def hide_values(values, is_missing):
    return np.where(is_missing, np.nan, values)


for case_name, case_edges in {
    "chain": "a>b b>c c>d d>e e>f",
    "y_structure": COLLIDER,
    "diamond": "a>b a>c b>d c>d d>e",
    "latent_confounder": "a>b L>b L>c d>c",
    "inducing_path": "a>b L>b L>c b>c c>d",
    "discriminating_path": "a>b L1>b L1>c L2>c L2>d b>d",
    "hub": " ".join(f"h>c{index}" for index in range(20)),
    "many_parents": " ".join(f"p{index}>h" for index in range(10)) + " h>w",
}.items():
    CASES[case_name] = Case(partial(draw_linear, case_edges), case_edges)


def generate_strong_chain(correlation, rng, row_count, site_index):
    columns = {"a": rng.normal(size=row_count)}
    for cause, effect in ("ab", "bc", "cd"):
        columns[effect] = correlation * columns[cause] + np.sqrt(1 - correlation**2) * rng.normal(
            size=row_count
        )
    return columns


for value in (0.9, 0.95, 0.99, 0.999):
    CASES[f"strong_chain_{value}"] = Case(partial(generate_strong_chain, value), "a>b b>c c>d")


def generate_fork(draw_cause, draw_effect, rng, row_count, site_index):
    z = draw_cause(rng, row_count)
    return {"z": z, "x": draw_effect(rng, z), "y": draw_effect(rng, z)}


def draw_normal(rng, row_count):
    return rng.normal(size=row_count)


def add_noise(rng, values, deviation=1.0):
    return values + deviation * rng.normal(size=len(values))


def draw_costs(rng, row_count):
    return (rng.random(row_count) < 0.3) * rng.lognormal(7, 1.5, row_count)


for case_name, functions in {
    "saturating": (draw_normal, lambda rng, z: add_noise(rng, 2 * np.tanh(2 * z))),
    "threshold": (draw_normal, lambda rng, z: add_noise(rng, 1.5 * (z > 0.5))),
    "tail_threshold": (draw_normal, lambda rng, z: add_noise(rng, 2.0 * (z > 2))),
    "u_shaped": (draw_normal, lambda rng, z: add_noise(rng, z * z)),
    "absolute": (draw_normal, lambda rng, z: add_noise(rng, 2 * np.abs(z))),
    "sine": (draw_normal, lambda rng, z: add_noise(rng, np.sin(2 * z), 0.5)),
    "cubic": (draw_normal, lambda rng, z: add_noise(rng, 0.5 * z**3)),
    "exponential": (draw_normal, lambda rng, z: add_noise(rng, np.exp(z))),
    "lognormal_cause": (lambda rng, count: rng.lognormal(0, 1, count), add_noise),
    "lognormal_effects": (draw_normal, lambda rng, z: np.exp(add_noise(rng, z))),
    "student_cause": (lambda rng, count: rng.standard_t(3, count), add_noise),
    "cauchy": (lambda rng, count: rng.standard_cauchy(count), lambda rng, z: z + rng.standard_cauchy(len(z))),
    "uniform": (lambda rng, count: rng.uniform(-1, 1, count), lambda rng, z: z + rng.uniform(-1, 1, len(z))),
    "bimodal": (lambda rng, count: rng.normal(8.0 * (rng.random(count) < 0.3)), add_noise),
    "heteroscedastic": (draw_normal, lambda rng, z: add_noise(rng, z, np.exp(z / 2))),
    "variance_only": (draw_normal, lambda rng, z: add_noise(rng, 0 * z, np.exp(z / 2))),
    "counts": (lambda rng, count: rng.poisson(2.0, count), lambda rng, z: rng.poisson(0.5 + z)),
    "sparse_counts": (lambda rng, count: rng.poisson(0.1, count), lambda rng, z: rng.poisson(0.1 + z)),
    "costs": (draw_costs, lambda rng, z: add_noise(rng, np.log1p(z) / 4)),
    "linear_costs": (draw_costs, lambda rng, z: add_noise(rng, z / 2000)),
    "cost_effects": (draw_normal, lambda rng, z: draw_binary(rng, z - 1) * rng.lognormal(7 + z / 2)),
    "integer_scores": (
        lambda rng, count: rng.integers(1, 6, count),
        lambda rng, z: add_noise(rng, z).round(),
    ),
    "two_values": (lambda rng, count: rng.integers(1, 3, count), add_noise),
    "ceiling": (lambda rng, count: np.minimum(rng.normal(104, 4, count), 100), add_noise),
    "glasgow_score": (
        lambda rng, count: 15 - (rng.random(count) < 0.1) * rng.integers(1, 13, count),
        add_noise,
    ),
    "micro_scale": (lambda rng, count: rng.normal(5e-6, 1e-6, count), partial(add_noise, deviation=1e-6)),
    "giga_scale": (lambda rng, count: rng.normal(5e9, 1e9, count), partial(add_noise, deviation=1e9)),
    "blood_ph": (lambda rng, count: rng.normal(7.4, 0.04, count), partial(add_noise, deviation=0.04)),
    "large_offset": (lambda rng, count: rng.normal(1e5, 1, count), add_noise),
    "calendar_year": (lambda rng, count: rng.integers(2015, 2024, count), partial(add_noise, deviation=3)),
    "logistic": (draw_normal, lambda rng, z: draw_binary(rng, 2 * z - 1)),
    "dichotomized": (draw_normal, lambda rng, z: draw_binary(rng, 6 * z - 6)),
    "rare_effects": (draw_normal, lambda rng, z: draw_binary(rng, 1.5 * z - 5.5)),
    "rare_cause": (lambda rng, count: rng.random(count) < 0.001, lambda rng, z: draw_binary(rng, 5 * z - 4)),
    "uncommon_cause": (
        lambda rng, count: rng.random(count) < 0.01,
        lambda rng, z: draw_binary(rng, 4 * z - 3),
    ),
}.items():
    CASES[f"fork_{case_name}"] = Case(partial(generate_fork, *functions), FORK)


def generate_collider(combine, rng, row_count, site_index):
    x, y = rng.normal(size=(2, row_count))
    z = combine(rng, x, y)
    return {"x": x, "y": y, "z": z, "w": add_noise(rng, z)}


for case_name, function in {
    "product": lambda rng, x, y: add_noise(rng, x * y),
    "product_with_main_effects": lambda rng, x, y: add_noise(rng, x + y + x * y),
    "maximum": lambda rng, x, y: add_noise(rng, np.maximum(x, y), 0.5),
    "logistic": lambda rng, x, y: draw_binary(rng, x + y - 2),
    "squares": lambda rng, x, y: add_noise(rng, x * x + y * y),
    "weak_parent": lambda rng, x, y: add_noise(rng, x + 0.08 * y),
    "exact_sum": lambda rng, x, y: x + y,
    "exact_ratio": lambda rng, x, y: (80 + 12 * x) / (1.7 + 0.1 * y) ** 2 / 4,
}.items():
    CASES[f"collider_{case_name}"] = Case(partial(generate_collider, function), COLLIDER)


@register_case(COLLIDER)
def generate_exclusive_or(rng, row_count, site_index):
    x, y = rng.random((2, row_count)) < 0.5
    z = x ^ y ^ (rng.random(row_count) < 0.1)
    return {"x": x, "y": y, "z": z, "w": add_noise(rng, z)}


@register_case("a>x b>x a>y b>y")
def generate_shared_interaction(rng, row_count, site_index):
    a, b = rng.normal(size=(2, row_count))
    return {"a": a, "b": b, "x": add_noise(rng, a + b + a * b), "y": add_noise(rng, a - b / 2 + a * b)}


@register_case("age>x sex>x age>y sex>y")
def generate_sex_specific_slopes(rng, row_count, site_index):
    age, sex = rng.normal(size=row_count), rng.random(row_count) < 0.5
    x, y = (add_noise(rng, (0.3 + 0.7 * sex) * age + shift * sex) for shift in (0.5, 0.9))
    return {"age": 60 + 12 * age, "sex": sex, "x": x, "y": y}


@register_case("", level_counts={"c": ("categorical", 12), "o": ("ordinal", 5)})
def generate_independent(rng, row_count, site_index):
    columns = {f"n{index}": rng.normal(site_index, 1 + site_index, row_count) for index in range(8)}
    columns |= {f"b{index}": rng.random(row_count) < 0.5 / 2**index for index in range(10)}
    columns |= {f"t{index}": rng.standard_t(1 + index, row_count) for index in range(4)}
    columns |= {f"k{index}": draw_costs(rng, row_count) for index in range(4)}
    return columns | {"c": rng.integers(0, 12, row_count), "o": rng.integers(0, 5, row_count)}


@register_case("z>x z>y x>b")
def generate_site_shifts(rng, row_count, site_index):
    slopes, offsets, gains = rng.uniform(0.3, 1.2, 3), rng.normal(0, 3, 3), rng.lognormal(0, 1, 3)
    z = rng.normal(size=row_count)
    x, y = (add_noise(rng, slope * z, rng.uniform(0.5, 2)) for slope in slopes[:2])
    columns = {
        name: gains[i] * (offsets[i] + v) for i, (name, v) in enumerate({"x": x, "y": y, "z": z}.items())
    }
    return columns | {"b": draw_binary(rng, slopes[2] * x - rng.uniform(0, 4))}


@register_case(COLLIDER)
def generate_sign_reversal(rng, row_count, site_index):
    return generate_collider(
        lambda rng, x, y: add_noise(rng, (-1) ** site_index * 0.3 * x + 0.5 * y), rng, row_count, site_index
    )


@register_case("z>x")
def generate_single_site_artefact(rng, row_count, site_index):
    z = rng.normal(size=row_count)
    x = add_noise(rng, z)
    return {"x": x, "z": z, "y": add_noise(rng, 0.4 * x * (site_index == 1))}


@register_case("x>y")
def generate_weak_effect(rng, row_count, site_index):
    x, z = rng.normal(size=(2, row_count))
    return {"x": x, "y": add_noise(rng, 0.04 * x), "z": z}


def generate_many_levels(level_count, rng, row_count, site_index):
    effects = np.random.default_rng(level_count).normal(size=(2, level_count))
    probabilities = 1 / np.arange(2, level_count + 2)
    z = rng.choice(level_count, row_count, p=probabilities / probabilities.sum())
    return {"z": z, "x": add_noise(rng, effects[0, z]), "y": add_noise(rng, effects.sum(axis=0)[z])}


for kind, count in (("categorical", 12), ("categorical", 50), ("ordinal", 30)):
    CASES[f"{kind}_{count}_levels"] = Case(partial(generate_many_levels, count), FORK, {"z": (kind, count)})


def generate_corrupted(corrupt, rng, row_count, site_index):
    columns = draw_linear("a>b b>c c>d", rng, row_count, site_index)
    return columns | corrupt(rng, columns, rng.random(row_count))


for case_name, function in {
    "sentinel_in_effect": lambda rng, v, u: {"d": np.where(u < 0.05, -999, v["d"])},
    "outliers_in_ends": lambda rng, v, u: {
        "a": np.where(u < 0.01, 1e6, v["a"]),
        "d": np.where(u > 0.99, 1e6, v["d"]),
    },
    "missing_at_random_30": lambda rng, v, u: {k: hide_values(v[k], rng.random(len(u)) < 0.3) for k in v},
    "missing_panel_80": lambda rng, v, u: {k: hide_values(v[k], u < 0.8) for k in "bc"},
    "missing_by_cause": lambda rng, v, u: {k: hide_values(v[k], u < expit(1 - 2 * v["a"])) for k in "bc"},
    "missing_by_own_value": lambda rng, v, u: {"b": hide_values(v["b"], u < expit(-2 * v["b"]))},
    "missing_mediator_99": lambda rng, v, u: {"b": hide_values(v["b"], u < 0.99)},
    "missing_alternately": lambda rng, v, u: {
        "b": hide_values(v["b"], u < 0.5),
        "c": hide_values(v["c"], u > 0.5),
    },
}.items():
    CASES[case_name] = Case(partial(generate_corrupted, function), "a>b b>c c>d")


def generate_overlap(edges, site_variables, rng, row_count, site_index):
    columns = draw_linear(edges, rng, row_count, site_index)
    return {name: columns[name] for name in site_variables[site_index % len(site_variables)]}


for case_name, case_edges, variable_sets in (
    ("unobserved_separator", "x>m m>y", ("xy", "xm", "my")),
    ("diamond", "x>a x>b a>y b>y", ("xay", "xby")),
    ("y_structure", COLLIDER, ("xyz", "xzw", "yzw")),
    ("chain", "a>b b>c c>d d>e", ("abc", "bcd", "cde")),
):
    CASES[f"overlap_{case_name}"] = Case(partial(generate_overlap, case_edges, variable_sets), case_edges)


@register_case("a>x x>y x>copy y>w")
def generate_duplicate_column(rng, row_count, site_index):
    columns = draw_linear("a>x x>y y>w", rng, row_count, site_index)
    return columns | {"copy": 18 * columns["x"] + 3}


@register_case("a>x x>y x>flag y>w")
def generate_derived_flag(rng, row_count, site_index):
    columns = draw_linear("a>x x>y y>w", rng, row_count, site_index)
    return columns | {"flag": columns["x"] > 1}


@register_case("a>x x>y x>log y>w")
def generate_derived_logarithm(rng, row_count, site_index):
    columns = draw_linear("a>x x>y y>w", rng, row_count, site_index)
    return columns | {"x": np.exp(columns["x"] / 2), "log": columns["x"]}


@register_case(
    "age>bmi age>sbp bmi>sbp sex>smoking bmi>diabetes age>diabetes diabetes>hba1c sbp>stroke smoking>stroke "
    "age>stroke stroke>cost diabetes>cost age>creatinine sex>creatinine diabetes>visits region>smoking",
    level_counts={"smoking": ("ordinal", 3), "region": ("categorical", 5)},
)
def generate_clinic(rng, row_count, site_index):
    age = rng.normal(55 + 2 * site_index, 15, row_count).clip(18, 90).round()
    sex, region = rng.random(row_count) < 0.5, rng.integers(0, 5, row_count)
    bmi = rng.lognormal(3.1 + 0.003 * age, 0.17).round(1)
    sbp = rng.normal(80 + 0.5 * age + 0.8 * bmi, 14).round(-1)
    smoking = np.digitize(rng.logistic(0.7 * sex + np.array([0, 0.8, -0.5, 0.3, 0.1])[region]), [0.5, 1.8])
    diabetes = draw_binary(rng, -7.5 + 0.04 * age + 0.12 * bmi)
    stroke = draw_binary(rng, -10 + 0.05 * age + 0.025 * sbp + 0.5 * smoking)
    return {
        "age": age,
        "sex": sex,
        "region": region,
        "bmi": bmi,
        "sbp": sbp,
        "smoking": smoking,
        "diabetes": diabetes,
        "stroke": stroke,
        "hba1c": rng.normal(5.4 + 2.2 * diabetes, 0.35 + 0.9 * diabetes).round(1),
        "creatinine": rng.lognormal(-0.4 + 0.005 * age + 0.2 * sex, 0.25),
        "visits": rng.poisson(1 + 3 * diabetes),
        "cost": draw_binary(rng, -0.5 + 3 * stroke + diabetes)
        * rng.lognormal(7 + 2 * stroke + 0.5 * diabetes),
    }


def generate_triangle(effect, rng, row_count, site_index):
    z = rng.normal(size=row_count)
    x = add_noise(rng, 0.6 * z)
    return {"z": z, "x": x, "y": add_noise(rng, 0.6 * z + effect(x, site_index))}


for case_name, function in {
    "u_shaped": lambda x, site_index: 0.2 * x * x,
    "cubic": lambda x, site_index: 0.1 * (x**3 - 4 * x),
    "weak": lambda x, site_index: 0.07 * x,
    "sign_reversal": lambda x, site_index: (-1) ** site_index * 0.2 * x,
}.items():
    CASES[f"triangle_{case_name}"] = Case(partial(generate_triangle, function), FORK + " x>y")


def create_random_network(kind, variable_count, seed):
    """Return a case with 1.5 edges a variable: "linear", "mixed" (logistic binaries) or "tables".

    "latent" is linear, without columns for the first fifth of the variables.
    """
    rng = np.random.default_rng([seed, variable_count])
    names = [f"v{index:02}" for index in rng.permutation(variable_count)]
    parents = [rng.permutation(index)[: rng.integers(0, 4)] for index in range(variable_count)]
    weights = [rng.uniform(0.3, 0.9, len(p)) * rng.choice([-1, 1], len(p)) for p in parents]
    level_counts = rng.integers(2, 5, variable_count)
    tables = [rng.dirichlet(np.ones(level_counts[i]), tuple(level_counts[p])) for i, p in enumerate(parents)]

    def generate_network(rng, row_count, site_index):
        values = np.zeros((variable_count, row_count), int if kind == "tables" else float)
        for index, indices in enumerate(parents):
            if kind == "tables":
                probabilities = tables[index][tuple(values[indices])]
                values[index] = draw_levels(
                    rng, np.broadcast_to(probabilities, (row_count, level_counts[index]))
                )
                continue
            mean = weights[index] @ values[indices]
            is_binary = kind == "mixed" and level_counts[index] == 2
            values[index] = draw_binary(rng, 1.5 * mean - 1) if is_binary else add_noise(rng, mean)
            values[index] *= 2 if is_binary else 1
        return {
            name: values[index] > 0
            if kind in ("mixed", "tables") and level_counts[index] == 2
            else values[index]
            for index, name in enumerate(names)
            if kind != "latent" or index >= variable_count // 5
        }

    edges = " ".join(
        f"{names[p]}>{name}" for name, indices in zip(names, parents, strict=True) for p in indices
    )
    types = {name: ("categorical", int(count)) for name, count in zip(names, level_counts, strict=True)}
    return Case(generate_network, edges, types if kind == "tables" else {})


for kind in ("linear", "latent", "mixed", "tables"):
    for count, network_seed in ((8, 1), (8, 2), (15, 3), (15, 4), (30, 5)):
        CASES[f"random_{kind}_{count}_{network_seed}"] = create_random_network(kind, count, network_seed)
