"""The free trend over an ordinal exposure has no allowance for its suppressed level.

About 280 patients at each site are on the highest level, with a high outcome. --control has 1,500.
"""

import numpy as np
import pandas as pd
import statsmodels.formula.api as smf
from effect_harness import IS_CONTROL, format_interval, is_covered, log_event, run_scenario

DICTIONARY = "name,type,levels\nseverity,ordinal,0|1|2|3\ndays,continuous,\n"
RARE_SHARE = 0.015 if IS_CONTROL else 0.0028


def generate_site(seed, row_count=100_000):
    generator = np.random.default_rng(seed)
    level = generator.choice(4, row_count, p=[0.7, 0.25, 0.05 - RARE_SHARE, RARE_SHARE])
    return pd.DataFrame({"severity": level, "days": generator.normal(10 + 2.5 * (level == 3))})


def check_trend(cluster):
    frames = {f"site_{index}": generate_site(index) for index in range(5)}
    cluster.deploy_nodes(DICTIONARY, frames)
    cluster.run_search("first")
    expected = smf.ols("days ~ severity", pd.concat(frames.values())).fit().params["severity"]
    effect = cluster.read_json("effect", "severity", "days")[-1]
    log_event(
        effect["sentence"], line := f"{format_interval(effect['combined'])}, pooled rows {expected:.4f}"
    )
    return [line] * (not is_covered(effect["combined"], expected))


run_scenario(check_trend)
