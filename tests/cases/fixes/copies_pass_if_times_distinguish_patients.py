"""An export that has every patient twice is accepted if the follow-up times are what tells patients
apart (D6).

Each of 10,000 patients has an age in years, three binary variables and four outcomes with their days.
Release 0.10.0 refuses both exports. With --control, the patients also have two laboratory values.
"""

import numpy as np
import pandas as pd
from database_harness import Site, run_script

PATIENT_COUNT = 10_000
BINARY_NAMES, EVENT_NAMES = ("female", "diabetes", "drug"), ("stroke", "bleed", "admission", "fracture")


def reproduce_bug(site: Site, is_control: bool) -> list[str]:
    generator = np.random.default_rng(0)
    columns = {"age": generator.integers(40, 90, PATIENT_COUNT)}
    columns |= {
        name: generator.normal(5, 1, PATIENT_COUNT).round(3) for name in ("ldl", "urea") if is_control
    }
    rows = [f"{name},continuous,," for name in columns] + [f"{name},binary,," for name in BINARY_NAMES]
    columns |= {name: generator.integers(0, 2, PATIENT_COUNT) for name in BINARY_NAMES}
    censoring_days = generator.integers(30, 1826, PATIENT_COUNT)
    for name in EVENT_NAMES:
        event_days = generator.geometric(1 / 3000, PATIENT_COUNT)
        columns[name] = (event_days <= censoring_days).astype(int)
        columns[f"{name}_days"] = np.minimum(event_days, censoring_days)
        rows.append(f"{name},event,{name}_days,1825")
    site.write_file("variables.csv", "\n".join(["name,type,time,horizon", *rows]) + "\n")
    records = pd.concat([pd.DataFrame(columns)] * 2).sample(frac=1, random_state=0)
    records.to_parquet(site.directory / "anonymous.parquet", index=False)
    records.assign(pseudonym=np.arange(len(records)) + 1).to_parquet(
        site.directory / "numbered.parquet", index=False
    )
    site.write_file("numbered.mapping.toml", 'patient_id = "pseudonym"\n')
    violations = []
    for name, options in (("anonymous", ["--one-row-per-patient"]), ("numbered", [])):
        result = site.run_command(
            "site", "snapshot", "site", f"{name}.parquet", "--dictionary", "variables.csv", *options
        )
        print(name, result.returncode, (result.stdout + result.stderr).strip()[-300:])
        if "one row for each patient" not in result.stderr:
            violations.append(f"`site snapshot` of {name}.parquet exits with {result.returncode}")
    return violations


run_script(reproduce_bug)
