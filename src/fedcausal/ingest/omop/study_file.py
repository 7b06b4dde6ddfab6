"""The study file: who is in a study, and how each variable is computed from an OMOP database."""

import math
import tomllib
from datetime import date
from pathlib import Path
from typing import Annotated, Any, Literal

import msgspec
from msgspec import Meta

from fedcausal.ingest.omop.domains import Domain, PersonDomain, ValueDomain
from fedcausal.protocol.encoding import compute_digest, encode_canonical
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.files import read_input

STUDY_FILE_SUFFIX = ".toml"
# Increment when the same file can give other values. Sites of different versions then have other digests.
EXTRACTION_VERSION = 2
# A window that starts at -inf starts this many days before the index date.
MAX_DAY_COUNT = 100_000
# No extracted value depends on these, so they are not in the digest.
_DICTIONARY_ONLY_FIELDS = ("description", "tiered", "derived_from", "applies_if", "cut_points")

ConceptId = Annotated[int, Meta(gt=0, lt=1 << 31)]
_Concepts = Annotated[frozenset[ConceptId], Meta(min_length=1)]
_Day = Annotated[int, Meta(ge=-MAX_DAY_COUNT, le=MAX_DAY_COUNT)]
_Number = Annotated[float, Meta(ge=-1e38, le=1e38)]


class _Table(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True, forbid_unknown_fields=True):
    pass


class ConceptSet(_Table, frozen=True, kw_only=True):
    # Without the key, every record of the domain matches.
    concepts: _Concepts = frozenset()
    excluded_concepts: frozenset[ConceptId] = frozenset()
    # Applies to both lists.
    descendants: bool = True

    def __post_init__(self) -> None:
        if self.excluded_concepts and not self.concepts:
            raise ValueError("excluded_concepts needs concepts")


class IndexEvent(ConceptSet, frozen=True, kw_only=True):
    domain: Domain


class CohortDefinition(_Table, frozen=True, kw_only=True):
    """A patient enters once: at the first `index` event, or the first entry with `definition_id`."""

    index: IndexEvent | None = None
    definition_id: Annotated[int, Meta(ge=0, le=(1 << 63) - 1)] | None = None
    prior_observation_days: Annotated[int, Meta(ge=0, le=MAX_DAY_COUNT)] = 0
    censor_at_cohort_end: bool = False

    def __post_init__(self) -> None:
        if (self.index is None) == (self.definition_id is None):
            raise ValueError("expected either index or definition_id")
        if self.censor_at_cohort_end and self.index:
            raise ValueError("censor_at_cohort_end needs definition_id, because an index event has no end")


class _Definition(_Table, frozen=True, kw_only=True, tag_field="aggregate"):
    description: str = ""
    tiered: bool = True
    derived_from: tuple[str, ...] = ()
    applies_if: str = ""
    cut_points: tuple[_Number | date, ...] = ()


class Age(_Definition, frozen=True, kw_only=True, tag="age"):
    lower: _Number | None = None
    upper: _Number | None = None


class IndexDate(_Definition, frozen=True, kw_only=True, tag="index_date"):
    pass


class Demographic(_Definition, frozen=True, kw_only=True, tag="demographic"):
    domain: PersonDomain
    concepts: _Concepts
    excluded_concepts: frozenset[ConceptId] = frozenset()
    descendants: bool = True

    @property
    def concept_set(self) -> ConceptSet:
        return _copy_concept_set(self)


class WindowedDefinition(_Definition, frozen=True, kw_only=True):
    domain: Domain
    concepts: _Concepts = frozenset()
    excluded_concepts: frozenset[ConceptId] = frozenset()
    descendants: bool = True
    # The first and the last day, both included. The index date is day 0.
    window: tuple[_Day, _Day]

    def __post_init__(self) -> None:
        _copy_concept_set(self)
        if self.window[0] > self.window[1]:
            raise ValueError(f"window {list(self.window)} ends before it starts")
        if self.domain == "death" and not isinstance(self, TimeToFirst):
            raise ValueError('death ends the observation, so it needs aggregate = "time_to_first"')

    @property
    def concept_set(self) -> ConceptSet:
        return _copy_concept_set(self)

    @property
    def day_count(self) -> int:
        return self.window[1] - self.window[0] + 1


class AnyRecord(WindowedDefinition, frozen=True, kw_only=True, tag="any"):
    pass


class RecordCount(WindowedDefinition, frozen=True, kw_only=True, tag="count"):
    distinct: Literal["records", "days", "concepts"] = "records"
    upper: _Number | None = None


class LastValue(WindowedDefinition, frozen=True, kw_only=True, tag="last_value"):
    domain: ValueDomain
    concepts: _Concepts
    unit: str
    # By `unit_concept_id`, which is 0 for none: the factor that converts a value to `unit`.
    unit_factors: Annotated[
        dict[Annotated[int, Meta(ge=0, lt=1 << 31)], Annotated[float, Meta(gt=0, le=1e38)]],
        Meta(min_length=1),
    ]
    # A record with a value outside these is skipped.
    lower: _Number | None = None
    upper: _Number | None = None


class TimeToFirst(WindowedDefinition, frozen=True, kw_only=True, tag="time_to_first"):
    def __post_init__(self) -> None:
        super().__post_init__()
        if self.window[0] < 0:
            raise ValueError(f"time_to_first needs a window from day 0 or later; found {list(self.window)}")


Definition = Age | IndexDate | Demographic | AnyRecord | RecordCount | LastValue | TimeToFirst


class Study(_Table, frozen=True, kw_only=True):
    cohort: CohortDefinition
    # Ascending by name. A variable's position is its `variable_index` in the query.
    variables: dict[str, Definition]


def _copy_concept_set(definition: Demographic | WindowedDefinition) -> ConceptSet:
    return ConceptSet(**{name: getattr(definition, name) for name in ConceptSet.__struct_fields__})


def has_follow_up_time(definition: Definition) -> bool:
    """Return whether the variable is observed for a duration that depends on censoring."""
    if isinstance(definition, RecordCount):
        return definition.window[0] >= 0 and definition.window[1] > 0
    return isinstance(definition, TimeToFirst)


def get_time_name(variable_name: str) -> str:
    return f"{variable_name}_days"


def compute_study_digest(study: Study) -> str:
    """It does not depend on comments, the order of keys and concepts, or defaults that are spelled out."""
    content = msgspec.to_builtins(study, str_keys=True, order="sorted")
    for definition in content["variables"].values():
        for field_name in _DICTIONARY_ONLY_FIELDS:
            definition.pop(field_name, None)
    return compute_digest(encode_canonical(["fedcausal study file", EXTRACTION_VERSION, content]))


def read_study(path: Path) -> Study:
    try:
        content = tomllib.loads(read_input(path).decode("utf-8-sig"))
        tables = msgspec.convert(content.get("variables", {}), dict[str, dict[str, Any]])
        study = msgspec.convert(content | {"variables": {}}, Study)
    except (OSError, ValueError, msgspec.ValidationError) as error:
        raise InputError(f"invalid study file {path}: {error}") from error
    variables = {}
    for name, table in sorted(tables.items()):
        try:
            variables[name] = _convert_definition(table)
        except msgspec.ValidationError as error:
            raise InputError(f"{path}, [variables.{name}]: {error}") from error
    return Study(cohort=study.cohort, variables=variables)


def _convert_definition(table: dict[str, Any]) -> Definition:
    if isinstance(window := table.get("window"), list):
        table = table | {"window": [-MAX_DAY_COUNT if day == -math.inf else day for day in window]}
    return msgspec.convert(table, Definition, str_keys=True)
