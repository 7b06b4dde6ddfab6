"""A placeholder under `missing` is ignored if it is spelled as in the export, with its time of day.

The control lists the same placeholder without the time.
"""

from datetime import date

from database_harness import run_script
from date_harness import PLACEHOLDER_COUNT, compare_days, generate_columns, write_csv

PLACEHOLDER = "1900-01-01 00:00:00.000"


def reproduce_bug(site, is_control):
    values, days = generate_columns(site, date(2024, 1, 1), 366)
    days = days[PLACEHOLDER_COUNT:]
    write_csv(site, values, [PLACEHOLDER] * PLACEHOLDER_COUNT + [f"{day} 08:30:00.000" for day in days])
    site.write_file(
        "north.mapping.toml", f'missing = ["{PLACEHOLDER[:10] if is_control else PLACEHOLDER}"]\n'
    )
    return compare_days(site.check_source("north.csv"), days, PLACEHOLDER_COUNT, is_control)


run_script(reproduce_bug)
