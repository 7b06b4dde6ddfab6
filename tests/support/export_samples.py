"""A small export and its expected columns."""

import numpy as np
import pyarrow as pa

from fedcausal.ingest.mapping.mapping_file import read_mapping
from fedcausal.ingest.sources.source import open_source
from fedcausal.ingest.table import MISSING_CODE, MemoryTable, load_table
from fedcausal.protocol.dictionary import Variable, build_dictionary

DICTIONARY = build_dictionary(
    [
        Variable("age", "continuous", lower=0, upper=120),
        Variable("blood_glucose", "continuous"),
        Variable("smoker", "binary", ("0", "1")),
        Variable("stage", "ordinal", ("1", "2", "3")),
        Variable("treatment", "categorical", ("None", "Drug A", "Résection")),
    ]
)

CLEAN_CSV = """\
age,blood_glucose,smoker,stage,treatment
61,5.4,1,2,None
47,,0,1,Drug A
,11.25,,3,Résection
80,4.125,1,,
"""

EXPECTED = MemoryTable(
    {
        "age": np.array([61, 47, np.nan, 80], np.float32),
        "blood_glucose": np.array([5.4, np.nan, 11.25, 4.125], np.float32),
        "smoker": np.array([1, 0, MISSING_CODE, 1], np.uint8),
        "stage": np.array([1, 0, 2, MISSING_CODE], np.uint8),
        "treatment": np.array([0, 1, 2, MISSING_CODE], np.uint8),
    }
)

CLEAN_TABLE = pa.table(
    {
        "age": [61, 47, None, 80],
        "blood_glucose": [5.4, None, 11.25, 4.125],
        "smoker": [True, False, None, True],
        "stage": [2, 1, 3, None],
        "treatment": ["None", "Drug A", "Résection", None],
    }
)


def open_text(directory, text, mapping_text=None, encoding="utf-8"):
    path = directory / "site.csv"
    path.write_bytes(text.encode(encoding))
    mapping = None
    if mapping_text is not None:
        (directory / "mapping.toml").write_text(mapping_text)
        mapping = read_mapping(directory / "mapping.toml", DICTIONARY)
    return open_source(path, DICTIONARY, mapping)


def assert_same_columns(table, expected=EXPECTED):
    actual = load_table(table)
    assert actual.variable_names == expected.variable_names
    for name, column in expected.columns.items():
        assert actual.columns[name].dtype == column.dtype
        np.testing.assert_array_equal(actual.columns[name], column, err_msg=name)
