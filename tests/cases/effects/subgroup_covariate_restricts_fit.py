"""A covariate with `applies_if` and an empty level restricts a fit to the covariate's subgroup.

`stage` applies if cancer = 1, and declares the level `unknown`, which no record has. The drug lowers the
pressure by 10 without cancer, and by 0 with it. --control does not declare that level.
"""

import numpy as np
import pandas as pd
import statsmodels.formula.api as smf
from effect_harness import IS_CONTROL, draw_binary, format_interval, log_event, run_scenario

DICTIONARY = f"""name,type,levels,applies_if,tier
age,continuous,,,0
cancer,binary,,,1
stage,categorical,local|spread{"" if IS_CONTROL else "|unknown"},cancer=1,2
drug,binary,,,3
pressure,continuous,,,4
"""


def generate_site(seed, row_count=100_000):
    generator = np.random.default_rng(seed)
    score, cancer = generator.normal(size=row_count), generator.random(row_count) < 0.25
    is_spread = cancer & (generator.random(row_count) < 0.4)
    drug = draw_binary(generator, -0.3 + 0.4 * score + 0.5 * is_spread)
    return pd.DataFrame(
        {
            "age": 60 + 12 * score,
            "cancer": cancer.astype(int),
            "stage": np.where(cancer, np.where(is_spread, "spread", "local"), None),
            "drug": drug,
            "pressure": generator.normal(140 + 4 * score - 5 * is_spread - 10 * drug * ~cancer, 12),
        }
    )


def check_fit(cluster):
    frames = {f"site_{index}": generate_site(index) for index in range(3)}
    cluster.deploy_nodes(DICTIONARY, frames)
    cluster.run_search("first")
    pooled = pd.concat(frames.values()).fillna({"stage": "none"})
    expected = smf.ols("pressure ~ drug + age + stage", pooled).fit().params["drug"]
    arguments = "effect", "drug", "pressure", "--given", "age,stage", "--fit", "--share", 0.8
    result = cluster.run_command(*arguments, check=False)
    print(result.stdout, result.stderr)
    if result.returncode == 2:
        return [f"the fit is refused: {result.stderr}"]
    [effect] = cluster.read_json(*arguments)
    line = f"{format_interval(effect['combined'])}, pooled rows {expected:.3f}"
    log_event(line)
    return [line] if abs(effect["combined"]["estimate"] - expected) > 1.5 else []


run_scenario(check_fit)
