"""A date that the mapping lists under `missing` is refused as infinite, so an export of 0.10.0 is unreadable.

A tenth of the dates are pandas' Timestamp.max, 2262-04-11. With --control they are 2199-12-31.
"""

import numpy as np
import pandas as pd
from database_harness import Site, run_script

ROW_COUNT, MISSING_COUNT = 20_000, 2000


def reproduce_bug(site: Site, is_control: bool) -> list[str]:
    generator = np.random.default_rng(0)
    days = pd.Timestamp("2012-01-01") + pd.to_timedelta(generator.integers(0, 3000, ROW_COUNT), "D")
    dates = pd.Series(days).astype("datetime64[ns]")
    dates[:MISSING_COUNT] = sentinel = pd.Timestamp("2199-12-31") if is_control else pd.Timestamp.max
    records = pd.DataFrame({"sbp": generator.normal(130, 15, ROW_COUNT), "discharged": dates})
    records.to_parquet(site.directory / "export.parquet")
    site.write_file("variables.csv", "name,type\nsbp,continuous\ndischarged,date\n")
    site.write_file("export.mapping.toml", f'[variables.discharged]\nmissing = ["{sentinel.date()}"]\n')
    result = site.check_source("export.parquet")
    if result.exit_code or result.columns["discharged"]["missing_count"] != MISSING_COUNT:
        return [f"`site check` exits with {result.exit_code}: {result.stderr.strip().splitlines()[-1]}"]
    return []


run_script(reproduce_bug)
