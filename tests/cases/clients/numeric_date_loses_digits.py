"""With `date_format`, a date that a numeric column has altered is read as another date.

The number 2024.10 under "%Y.%m" becomes January, and 20200115 in Stata's default float the 16th.
The control exports text.
"""

from datetime import date

import pandas as pd
from database_harness import run_script
from date_harness import compare_days, generate_columns


def reproduce_bug(site, is_control):
    values, days = generate_columns(site, date(2024, 10, 1), 90)
    violations = []
    for date_format, day_of_month, dtype in (("%Y.%m", 1, "float64"), ("%Y%m%d", 15, "float32")):
        expected = [day.replace(day=day_of_month) for day in days]
        frame = pd.DataFrame({"sbp": values, "day": [day.strftime(date_format) for day in expected]})
        frame = frame if is_control else frame.astype({"day": dtype})
        frame.to_stata(site.directory / "north.dta", write_index=False)
        site.write_file("north.mapping.toml", f'[variables.day]\ndate_format = "{date_format}"\n')
        violations += compare_days(site.check_source("north.dta"), expected, 0, is_control)
    return violations


run_script(reproduce_bug)
