"""A Parquet INT96 timestamp of 9999-12-31 is read as 1816-03-29, although it is listed under `missing`.

Spark, Hive and Impala write INT96 by default. The control stores the same values as INT64.
"""

from datetime import date, datetime, time

import pyarrow as pa
import pyarrow.parquet as pq
from database_harness import run_script
from date_harness import PLACEHOLDER_COUNT, compare_days, generate_columns


def reproduce_bug(site, is_control):
    values, days = generate_columns(site, date(2024, 1, 1), 366)
    days = days[PLACEHOLDER_COUNT:]
    timestamps = [datetime.combine(day, time()) for day in [date(9999, 12, 31)] * PLACEHOLDER_COUNT + days]
    table = pa.table({"sbp": values, "day": pa.array(timestamps, pa.timestamp("us"))})
    path = site.directory / "north.parquet"
    pq.write_table(table, path, use_deprecated_int96_timestamps=not is_control, store_schema=False)
    site.write_file("north.mapping.toml", 'missing = ["9999-12-31"]\n')
    return compare_days(site.check_source(path.name), days, PLACEHOLDER_COUNT, is_control)


run_script(reproduce_bug)
