"""With date_format "%Y%m%d", a date of six digits is read as a day of the first century.

30 of 20,000 dates have only a year and a month, as HL7 permits. In a second export, every year has two
digits.
Release 0.10.0 refuses both. With --control, every date has eight digits.
"""

import numpy as np
import pandas as pd
from database_harness import Site, run_script

ROW_COUNT = 20_000


def reproduce_bug(site: Site, is_control: bool) -> list[str]:
    generator = np.random.default_rng(0)
    days = pd.Timestamp("2012-01-01") + pd.to_timedelta(generator.integers(0, 3000, ROW_COUNT), "D")
    partial_dates = np.array(days.strftime("%Y%m%d"))
    if not is_control:
        indices = np.flatnonzero(days.year == 2012)[:30]
        partial_dates[indices] = [text[:6] for text in partial_dates[indices]]
    exports = {"partial": partial_dates, "short_year": days.strftime("%Y%m%d" if is_control else "%y%m%d")}
    site.write_file("variables.csv", "name,type\nsbp,continuous\nadmitted,date\n")
    violations = []
    for name, texts in exports.items():
        records = pd.DataFrame({"sbp": generator.normal(130, 15, ROW_COUNT), "admitted": texts})
        records.to_csv(site.directory / f"{name}.csv", index=False)
        site.write_file(f"{name}.mapping.toml", '[variables.admitted]\ndate_format = "%Y%m%d"\n')
        if (result := site.check_source(f"{name}.csv")).is_refused and not is_control:
            continue
        earliest = np.datetime64(int(result.columns["admitted"]["minimum"]), "D")
        if earliest < np.datetime64("2012-01-01"):
            violations.append(f"{name}.csv is accepted with the earliest date {earliest}")
    return violations


run_script(reproduce_bug)
