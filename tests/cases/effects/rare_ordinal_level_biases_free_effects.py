"""Free effects and `describe --by` have no allowance for a suppressed level of an ordinal variable.

About 280 patients at each site have the highest severity; most get the drug, and most bleed. The drug has no
effect. --control declares the variable as categorical.
"""

import numpy as np
import pandas as pd
import statsmodels.formula.api as smf
from effect_harness import IS_CONTROL, draw_binary, format_interval, is_covered, log_event, run_scenario

DICTIONARY = f"""name,type,levels,tier
severity,{"categorical" if IS_CONTROL else "ordinal"},mild|moderate|severe|critical,0
drug,binary,,1
bleed,binary,,2
days,continuous,,2
"""
LEVELS = np.array(["mild", "moderate", "severe", "critical"])


def generate_site(seed, row_count=100_000):
    generator = np.random.default_rng(seed)
    level = generator.choice(4, row_count, p=[0.7, 0.2872, 0.01, 0.0028])
    drug = draw_binary(generator, np.array([-3.2, -2.9, -2.6, 1.5])[level])
    return pd.DataFrame(
        {
            "severity": LEVELS[level],
            "drug": drug,
            "bleed": draw_binary(generator, np.array([-2.6, -2.3, -2.0, 1.0])[level]),
            "days": generator.normal(np.array([10, 11, 12, 19])[level], 3),
        }
    )


def check_free_answers(cluster):
    frames = {f"site_{index}": generate_site(index) for index in range(6)}
    cluster.deploy_nodes(DICTIONARY, frames)
    cluster.run_search("first")
    pooled, violations = pd.concat(frames.values(), ignore_index=True), []
    expected_values = {
        "bleed": np.exp(smf.logit("bleed ~ drug + severity", pooled).fit(disp=0).params["drug"]),
        "days": smf.ols("days ~ drug + severity", pooled).fit().params["drug"],
    }
    for outcome, expected in expected_values.items():
        arguments = "effect", "drug", outcome, "--given", "severity"
        result = cluster.run_command(*arguments, check=False)
        print(result.stdout, result.stderr)
        if not result.returncode:
            interval = cluster.read_json(*arguments)[0]["combined"]
            log_event(line := f"drug on {outcome}: {format_interval(interval)}, pooled rows {expected:.3f}")
            violations += [line] * (not is_covered(interval, expected))
    print(cluster.run_command("describe", "--by", "severity").stdout)
    for by, names in (("severity", "drug,bleed,days"), ("drug", "severity")):
        for summary in cluster.read_json("describe", "--by", by, "--variables", names)["summaries"]:
            values = pooled[summary["variable"]][pooled[by].astype(str) == summary["group"]]
            estimates = {None: summary["mean"]} if summary.get("mean") else summary.get("level_shares", {})
            for level, estimate in estimates.items():
                if not estimate:
                    continue
                expected = values.mean() if level is None else (values.astype(str) == level).mean()
                line = f"{summary['variable']} {level} where {by} = {summary['group']}: "
                line += f"{estimate['value']:.4g} ± {estimate['noise']:.2g}, rows {expected:.4g}"
                violations += [line] * int(abs(estimate["value"] - expected) > 4 * estimate["noise"] + 0.005)
    return violations


run_scenario(check_free_answers)
