"""Columns that a misspelled header keeps out of the study without any error."""

import difflib

from fedcausal.ingest.sources.source import MappedSource
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.text_values import fold_column_name

_MIN_SIMILARITY = 0.8
# Bounds the time for a very wide export, at about 5 microseconds for each comparison.
_MAX_COMPARISON_COUNT = 100_000


def describe_similar_columns(source: MappedSource, dictionary: Dictionary) -> list[str]:
    """Return a warning for each variable without a column whose name resembles an ignored column's."""
    columns = {fold_column_name(name): name for name in source.ignored_columns}
    absent_names = sorted(set(dictionary.names) - set(source.variable_names))
    return [
        f"variable {name!r} has no column, and column {columns[match]!r} is ignored; if they are the same, "
        "rename the column or set `column` in the mapping file"
        for name in absent_names[: _MAX_COMPARISON_COUNT // max(1, len(columns))]
        for match in difflib.get_close_matches(fold_column_name(name), columns, 1, _MIN_SIMILARITY)
    ]
