"""A valid export is refused as copies if it has exposures that its date determines, such as the weather.

All patients are distinct, and have declared identifiers. The control draws the exposures for each patient.
"""

import numpy as np
import pandas as pd
from database_harness import run_script

DAY_COUNT = 1800
DICTIONARY = """name,type
admitted,date
influenza_rate,continuous
ozone,continuous
temperature,continuous
asthma,binary
female,binary
"""


def reproduce_bug(site, is_control):
    site.write_file("variables.csv", DICTIONARY)
    site.write_file("north.mapping.toml", 'patient_id = "mrn"\n')
    violations = []
    for row_count in (2_000, 5_000, 15_000, 50_000):
        generator = np.random.default_rng(row_count)
        days = generator.integers(0, DAY_COUNT, row_count)
        indices = generator.integers(0, DAY_COUNT, row_count) if is_control else days
        columns = {
            "mrn": [f"P{number:07}" for number in range(row_count)],
            "admitted": (np.datetime64("2021-01-01") + days).astype(str),
            "influenza_rate": generator.gamma(2, 20, DAY_COUNT)[indices // 7].round(1),
            "ozone": generator.gamma(6, 10, DAY_COUNT)[indices].round(1),
            "temperature": generator.normal(12, 8, DAY_COUNT)[indices].round(1),
            "asthma": generator.binomial(1, 0.1, row_count),
            "female": generator.binomial(1, 0.5, row_count),
        }
        pd.DataFrame(columns).to_parquet(site.directory / "north.parquet", index=False)
        if (result := site.check_source("north.parquet")).record_count != row_count:
            violations.append(f"{row_count} distinct patients gave {result.stderr.strip()}")
    return violations


run_script(reproduce_bug)
