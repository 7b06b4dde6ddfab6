"""Writes small exports, and reads them with the checks of a snapshot."""

import math

import pandas as pd

from fedcausal.ingest.sources.source import open_source
from fedcausal.ingest.table import MISSING_CODE, load_table
from fedcausal.ingest.validation.missing_codes import check_missing_codes
from fedcausal.ingest.validation.totals import check_totals
from fedcausal.protocol.dictionary import Variable, build_dictionary

DICTIONARY = build_dictionary(
    [
        Variable("age", "continuous"),
        Variable("dose", "continuous"),
        Variable("pulse", "continuous", lower=20, upper=250),
        Variable("flag", "binary", ("0", "1")),
        Variable("grade", "ordinal", ("1", "2", "9")),
        Variable("group", "categorical", ("cœur", "infection", "other")),
    ]
)
FORMATS = ["csv", "parquet", "dta"]


def write_files(directory, files):
    """Return the first path's top-level entry."""
    for name, content in files.items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_bytes(content if isinstance(content, bytes) else content.encode())
    return directory / next(iter(files)).partition("/")[0]


def write_frame(directory, suffix, columns, mapping_text=""):
    path, frame = directory / f"site.{suffix}", pd.DataFrame(columns)
    options = {"csv": {"index": False}, "parquet": {}, "dta": {"write_index": False, "version": 118}}[suffix]
    getattr(frame, "to_stata" if suffix == "dta" else f"to_{suffix}")(path, **options)
    (directory / "site.mapping.toml").write_text(mapping_text)
    return path


def read_export(path, earlier_records=None):
    """Apply the checks of a snapshot, and return lists with None for a missing value."""
    source = open_source(path, DICTIONARY)
    records = load_table(source)
    check_missing_codes(source, records, earlier_records)
    check_totals(source, records)
    return {
        name: [
            None if math.isnan(value) or (column.itemsize, value) == (1, MISSING_CODE) else round(value, 4)
            for value in column.tolist()
        ]
        for name, column in records.columns.items()
    }
