"""Matches the columns of a part to dictionary variables."""

from collections.abc import Callable, Sequence

from fedcausal.ingest.errors import DataError
from fedcausal.ingest.mapping.mapping_file import SiteMapping
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.text_values import fold_column_name, fold_text


class ColumnMatcher:
    def __init__(self, dictionary: Dictionary, mapping: SiteMapping, variable_names: Sequence[str]) -> None:
        self._mapped = {name: entry.column for name, entry in mapping.variables.items() if entry.column}
        self._patient_id = mapping.patient_id
        self._variable_names = set(variable_names).difference(dictionary.time_names)
        self._required = self._variable_names.intersection(mapping.variables)
        self._follow_ups = [item for item in dictionary.follow_ups if item.name in self._variable_names]
        # A column that the mapping assigns is not also the variable that happens to have its name.
        assigned = {fold_text(column) for column in (*self._mapped.values(), mapping.patient_id) if column}
        self._expected = {
            name: name
            for name in (*dictionary.names, *dictionary.time_names)
            if fold_text(name) not in assigned
        }
        self._expected.update(self._mapped)
        self.expected_names = [*self._expected.values(), *filter(None, [mapping.patient_id])]

    def match_variables(self, column_names: Sequence[str], part_name: str) -> dict[str, int]:
        """Return the column index of each variable that the part has, and of its time, by ascending name."""
        matches: dict[str, list[int]] = {}
        for compute_key in (fold_text, fold_column_name):
            claimed = {index for indices in matches.values() for index in indices}
            candidates = _index_columns(column_names, compute_key)
            for name, column in self._expected.items():
                indices = [index for index in candidates.get(compute_key(column), []) if index not in claimed]
                if indices and name not in matches:
                    matches[name] = indices
        for name in sorted(self._required - set(matches)):
            raise DataError(
                f"{part_name} has no column {self._expected.get(name, name)!r}, which the mapping file "
                f"expects for variable {name!r}",
                f"the column of variable {name!r} is absent",
            )
        names = self._variable_names.intersection(matches)
        for item in (item for item in self._follow_ups if item.name in names):
            if item.time not in matches:
                column = self._expected.get(item.time, item.time)
                raise DataError(
                    f"{part_name} has variable {item.name!r}, but no column {column!r} with its follow-up "
                    "time; add the column, or set `column` in the mapping file",
                    f"the column of the time {item.time!r} is absent",
                )
            names.add(item.time)
        variables_by_column: dict[int, str] = {}
        for name in sorted(names):
            index, *other_indices = matches[name]
            if other_indices:
                raise DataError(
                    f"{part_name}: columns {index + 1} ({column_names[index]!r}) and {other_indices[0] + 1} "
                    f"({column_names[other_indices[0]]!r}) both hold variable {name!r}; remove or rename one",
                    f"variable {name!r} has two columns",
                )
            if variables_by_column.setdefault(index, name) != name:
                raise DataError(
                    f"{part_name}: column {column_names[index]!r} matches both "
                    f"{variables_by_column[index]!r} and {name!r}; "
                    "give each variable its own column in the mapping file"
                )
        return {name: index for index, name in variables_by_column.items()}

    def match_patient_id(self, column_names: Sequence[str], part_name: str) -> int | None:
        if self._patient_id is None:
            return None
        indices = _index_columns(column_names, fold_text).get(fold_text(self._patient_id), [])
        if len(indices) != 1:
            raise DataError(
                f"{part_name} has {len(indices)} columns named {self._patient_id!r}, "
                "the mapping file's patient_id"
            )
        return indices[0]


def _index_columns(column_names: Sequence[str], compute_key: Callable[[str], str]) -> dict[str, list[int]]:
    indices: dict[str, list[int]] = {}
    for index, name in enumerate(column_names):
        indices.setdefault(compute_key(name), []).append(index)
    return indices
