"""An export in which a fifth of the patients has two equal rows is accepted if it has a date.

The control declares the same days as a continuous variable.
"""

import numpy as np
import pandas as pd
from database_harness import run_script

PATIENT_COUNT, COPY_COUNT = 300_000, 60_000


def reproduce_bug(site, is_control):
    generator = np.random.default_rng(1)
    days = generator.integers(0, 1800, PATIENT_COUNT)
    columns = {"entry": days if is_control else (np.datetime64("2021-01-01") + days).astype(str)}
    columns["age"] = generator.integers(18, 95, PATIENT_COUNT)
    lines = [
        "name,type,time,horizon",
        f"entry,{'continuous' if is_control else 'date'},,",
        "age,continuous,,",
    ]
    for index in range(8):
        columns[f"condition_{index}"] = generator.binomial(1, 0.05 * (index + 1), PATIENT_COUNT)
        lines.append(f"condition_{index},binary,,")
    censoring_days = np.minimum(1800 - days, generator.geometric(1 / 1500, PATIENT_COUNT))
    for name in ("stroke", "fracture"):
        event_days = generator.geometric(1 / 3000, PATIENT_COUNT)
        columns[name] = (event_days <= censoring_days).astype(int)
        columns[f"{name}_days"] = np.minimum(event_days, censoring_days)
        lines.append(f"{name},event,{name}_days,1825")
    site.write_file("variables.csv", "\n".join(lines))
    frame, violations = pd.DataFrame(columns), []
    for copy_count in (0, COPY_COUNT):
        rows = pd.concat([frame, frame[:copy_count]]).sample(frac=1, random_state=0)
        rows.to_parquet(site.directory / "north.parquet", index=False)
        result = site.check_source("north.parquet")
        if result.is_refused != bool(copy_count):
            violations.append(f"{copy_count} copies gave {result.record_count or result.stderr}")
    return violations


run_script(reproduce_bug)
