"""Follow-up of 90 days is refused as a code for missing values. The control has a horizon of 90."""

import numpy as np
import pandas as pd
from database_harness import run_script

ROW_COUNT = 3000


def reproduce_bug(site, is_control):
    horizon = 90 if is_control else 30
    site.write_file(
        "variables.csv", f"name,type,time,horizon\nsbp,continuous,,\nbleed,event,days,{horizon}\n"
    )
    generator = np.random.default_rng(0)
    bleeds = generator.random(ROW_COUNT) < 0.08
    days = np.where(bleeds, generator.geometric(0.2, ROW_COUNT), 90)
    frame = pd.DataFrame({"sbp": generator.normal(130, 15, ROW_COUNT), "bleed": bleeds, "days": days})
    frame.to_csv(site.directory / "north.csv", index=False)
    result = site.check_source("north.csv")
    return [result.stderr] if result.exit_code else []


run_script(reproduce_bug)
