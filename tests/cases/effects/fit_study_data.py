"""A small study for the scripts on the life cycle of a fit."""

import re

import numpy as np
import pandas as pd
from effect_harness import draw_binary

DICTIONARY = """name,type,tier
age,continuous,0
female,binary,0
drug,binary,1
bleed,binary,2
stroke,binary,2
"""


def generate_site(seed, row_count=80_000, log_odds_ratio=0.4):
    generator = np.random.default_rng(seed)
    score = generator.normal(size=row_count)
    drug = draw_binary(generator, -0.5 + 0.5 * score)
    return pd.DataFrame(
        {
            "age": 60 + 12 * score,
            "female": draw_binary(generator, np.zeros(row_count)),
            "drug": drug,
            "bleed": draw_binary(generator, -1.2 + log_odds_ratio * drug + 0.4 * score),
            "stroke": draw_binary(generator, -1.0 - 0.3 * drug + 0.4 * score),
        }
    )


def list_fit_charges(cluster, site):
    """Return the rho of each fit entry in the site's ledger."""
    lines = cluster.run_command("site", "ledger", site, "--detail").stdout.splitlines()
    return [float(match[1]) for line in lines if (match := re.search(r"\d+ fits? +([\d.e-]+) ", line))]
