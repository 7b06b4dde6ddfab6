"""With %y in `date_format`, birth dates of 1940 to 1968 are read as 2040 to 2068, without a warning.

DD-MON-YY is Oracle's default. The control exports four digits.
"""

from datetime import date

from database_harness import run_script
from date_harness import compare_days, generate_columns, write_csv


def reproduce_bug(site, is_control):
    values, days = generate_columns(site, date(1940, 1, 1), 60 * 365)
    date_format = "%d-%b-%Y" if is_control else "%d-%b-%y"
    write_csv(site, values, [day.strftime(date_format).upper() for day in days])
    site.write_file("north.mapping.toml", f'[variables.day]\ndate_format = "{date_format}"\n')
    return compare_days(site.check_source("north.csv"), days, 0, is_control)


run_script(reproduce_bug)
