"""Shared code of the date scripts."""

from datetime import date, timedelta

import numpy as np
from database_harness import CheckResult, HarnessError, Site

ROW_COUNT = 3000
PLACEHOLDER_COUNT = 9
ORIGIN = date(1970, 1, 1)


def generate_columns(site: Site, first_day: date, day_count: int) -> tuple[list[float], list[date]]:
    """Write variables.csv, and return the columns `sbp` and `day`."""
    site.write_file("variables.csv", "name,type\nsbp,continuous\nday,date\n")
    generator = np.random.default_rng(0)
    days = [first_day + timedelta(int(offset)) for offset in generator.integers(0, day_count, ROW_COUNT)]
    return generator.normal(130, 15, ROW_COUNT).round(2).tolist(), days


def write_csv(site: Site, values: list[float], texts: list[str]) -> None:
    rows = (f"{value},{text}\n" for value, text in zip(values, texts, strict=True))
    site.write_file("north.csv", "sbp,day\n" + "".join(rows))


def compare_days(result: CheckResult, days: list[date], missing_count: int, is_control: bool) -> list[str]:
    """`days` are the expected values that are not missing. A refusal is no misread, except in the control."""
    if result.is_refused and not is_control:
        return []
    if result.exit_code:
        raise HarnessError(f"site check exited with {result.exit_code}: {result.stderr}")
    summary = result.columns["day"]
    first_day, last_day = (ORIGIN + timedelta(summary[key]) for key in ("minimum", "maximum"))
    if (first_day, last_day, summary["missing_count"]) == (min(days), max(days), missing_count):
        return []
    return [
        f"read {first_day} to {last_day} with {summary['missing_count']} missing; "
        f"expected {min(days)} to {max(days)} with {missing_count} missing"
    ]
