"""Fits adjusted for subgroup covariates with many levels, or with a rare and strong level."""

import numpy as np
import pandas as pd
import statsmodels.formula.api as smf
from effect_harness import draw_binary, format_interval, is_covered, log_event, run_scenario


def join_levels(count):
    return "|".join(f"l{i}" for i in range(count))


DICTIONARY = f"""name,type,levels,applies_if,tier
age,continuous,,,0
cancer,binary,,,1
organ,categorical,{join_levels(70)},cancer=1,2
ward,categorical,{join_levels(30)},cancer=1,2
plain,categorical,{join_levels(70)},,2
stage,categorical,l0|l1|l2,cancer=1,2
grade,ordinal,0|1|2|3,cancer=1,2
drug,binary,,,3
pressure,continuous,,,4
bleed,binary,,,4
"""


def generate_site(seed, count=200_000):
    generator = np.random.default_rng(seed)
    score, cancer = generator.normal(size=count), generator.random(count) < 0.5
    organ, ward, plain = (generator.integers(n, size=count) for n in (70, 30, 70))
    stage, grade = (
        generator.choice(3, count, p=[0.6, 0.3975, 0.0025]),
        generator.choice(4, count, p=[0.4, 0.3, 0.2975, 0.0025]),
    )
    return pd.DataFrame(
        {
            "age": 60 + 12 * score,
            "cancer": cancer.astype(int),
            **{
                k: np.where(cancer, np.char.add("l", v.astype(str)), None)
                for k, v in {"organ": organ, "ward": ward, "stage": stage}.items()
            },
            "plain": np.char.add("l", plain.astype(str)),
            "grade": pd.Series(grade).where(cancer).astype("Int8"),
            "drug": (
                drug := draw_binary(
                    generator,
                    -2
                    + 0.4 * score
                    + (
                        u := cancer
                        * (0.8 * (organ % 2) + 0.8 * (ward % 2) + 3 * (stage == 2) + 3 * (grade == 3))
                    ),
                )
            ),
            "pressure": generator.normal(140 + 4 * score + 8 * u - 3 * drug, 12),
            "bleed": draw_binary(generator, -2 + u + 0.3 * drug),
        }
    )


def check_fits(cluster):
    frames = {f"site_{index}": generate_site(index) for index in range(3)}
    cluster.deploy_nodes(DICTIONARY, frames)
    cluster.run_search("first")
    pooled, violations = pd.concat(frames.values()), []
    pooled["grade"] = pooled.grade.astype(object).where(pooled.cancer == 1, "none").astype(str)
    pooled = pooled.fillna("none")
    for given in ("ward", "ward,stage", "ward,grade"):
        keys = given.split(",")
        centred = pooled[["pressure", "drug", "age"]] - pooled.groupby(keys)[
            ["pressure", "drug", "age"]
        ].transform("mean")
        expected = smf.ols("pressure ~ drug + age", centred).fit().params["drug"]
        for options in (("--fit", "--share", 0.16),):
            arguments = "effect", "drug", "pressure", "--given", f"age,{given}", *options
            result = cluster.run_command(*arguments, check=False)
            log_event(
                given,
                options,
                result.returncode,
                f"expected {expected:.3f}",
                result.stdout.split("Site  ")[0].strip()[:700],
                result.stderr,
            )
            if not result.returncode:
                [effect] = cluster.read_json(*arguments)
                if not is_covered(effect["combined"], expected):
                    violations.append(
                        f"{given} {options}: {format_interval(effect['combined'])}, expected {expected:.3f}"
                    )
    return violations


run_scenario(check_fits)
