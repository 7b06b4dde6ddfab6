"""A `date_format` whose week or month `strptime` discards is accepted, and every date falls in January.

The control has a weekday beside the week, and %m in place of %M.
"""

from datetime import date, timedelta

from database_harness import run_script
from date_harness import compare_days, generate_columns, write_csv


def reproduce_bug(site, is_control):
    values, days = generate_columns(site, date(2024, 1, 1), 364)
    mondays = [day - timedelta(day.weekday()) for day in days]
    week_format = "%Y-W%W-%u" if is_control else "%Y-W%W"
    cases = [(week_format, week_format), ("%d/%m/%Y", "%d/%m/%Y" if is_control else "%d/%M/%Y")]
    violations = []
    for export_format, date_format in cases:
        write_csv(site, values, [day.strftime(export_format) for day in mondays])
        site.write_file("north.mapping.toml", f'[variables.day]\ndate_format = "{date_format}"\n')
        problems = compare_days(site.check_source("north.csv"), mondays, 0, is_control)
        violations += [f"{date_format}: {problem}" for problem in problems]
    return violations


run_script(reproduce_bug)
