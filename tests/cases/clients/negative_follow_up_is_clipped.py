"""A top-level out_of_bounds = "clip" turns negative follow-up times into 0, and keeps their events.

Those are events from before the index date. docs/data.md promises a refusal. The control has no such key.
"""

import numpy as np
import pandas as pd
from database_harness import run_script

ROW_COUNT, NEGATIVE_COUNT = 3000, 200


def reproduce_bug(site, is_control):
    site.write_file("variables.csv", "name,type,time,horizon\nsbp,continuous,,\nstroke,event,days,365\n")
    generator = np.random.default_rng(0)
    days, strokes = generator.integers(1, 400, ROW_COUNT), (generator.random(ROW_COUNT) < 0.1).astype(int)
    days[:NEGATIVE_COUNT], strokes[:NEGATIVE_COUNT] = -generator.integers(1, 300, NEGATIVE_COUNT), 1
    frame = pd.DataFrame({"sbp": generator.normal(130, 15, ROW_COUNT), "stroke": strokes, "days": days})
    frame.to_csv(site.directory / "north.csv", index=False)
    site.write_file("north.mapping.toml", "" if is_control else 'out_of_bounds = "clip"\n')
    result = site.check_source("north.csv")
    return (
        []
        if result.is_refused
        else [f"{NEGATIVE_COUNT} negative times were read as {result.columns['days']}"]
    )


run_script(reproduce_bug)
