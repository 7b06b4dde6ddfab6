"""Builds the columns of OMOP tables that a study file reads. A date is given in days since 1970-01-01."""

from datetime import date

import numpy as np
import pyarrow as pa

VOCABULARY_VERSION = "v5.0 30-AUG-26"
RELEASE_DATE = date(2026, 6, 30)
RELEASE_DAY = (RELEASE_DATE - date(1970, 1, 1)).days
MALE, FEMALE = 8507, 8532
# By domain: the table, its concept column and its date column, from the specification of version 5.4.
RECORD_TABLES = {
    "condition": ("condition_occurrence", "condition_concept_id", "condition_start_date"),
    "drug": ("drug_exposure", "drug_concept_id", "drug_exposure_start_date"),
    "procedure": ("procedure_occurrence", "procedure_concept_id", "procedure_date"),
    "device": ("device_exposure", "device_concept_id", "device_exposure_start_date"),
    "visit": ("visit_occurrence", "visit_concept_id", "visit_start_date"),
    "measurement": ("measurement", "measurement_concept_id", "measurement_date"),
    "observation": ("observation", "observation_concept_id", "observation_date"),
    "death": ("death", "cause_concept_id", "death_date"),
}


def build_table(**columns):
    """Integers get 32 bits, as in the specification. NaN is NULL."""
    arrays = {}
    for name, values in columns.items():
        array = pa.array(values, from_pandas=True)
        if name.endswith("_datetime"):
            array = array.cast(pa.int64()).cast(pa.timestamp("s"))
        elif name.endswith(("_concept_id", "_date")) or pa.types.is_integer(array.type):
            array = array.cast(pa.int32())
        arrays[name] = array.cast(pa.date32()) if name.endswith("_date") else array
    return pa.table(arrays)


def build_records(domain, person_ids, concept_ids, days, **other_columns):
    name, concept_column, date_column = RECORD_TABLES[domain]
    columns = {concept_column: concept_ids, date_column: days, **other_columns}
    return {name: build_table(person_id=person_ids, **columns)}


def build_values(domain, person_ids, concept_ids, days, values, unit_ids, seconds=None):
    """`seconds` are the times of day."""
    times = np.asarray(days, np.int64) * 86_400 + (np.nan if seconds is None else seconds)
    columns = {f"{domain}_datetime": times, "value_as_number": values, "unit_concept_id": unit_ids}
    if domain == "measurement":
        columns["measurement_time"] = pa.nulls(len(times), pa.string())
    return build_records(domain, person_ids, concept_ids, days, **columns)


def build_persons(person_ids, birth_years, gender_ids):
    """With an empty table `death`."""
    return {
        **build_records("death", *[np.empty(0, np.int64)] * 3),
        "person": build_table(person_id=person_ids, year_of_birth=birth_years, gender_concept_id=gender_ids),
    }


def build_periods(person_ids, start_days, end_days):
    dates = {"observation_period_start_date": start_days, "observation_period_end_date": end_days}
    return {"observation_period": build_table(person_id=person_ids, **dates)}


def build_vocabulary(descendants_by_domain):
    """Takes the descendants of each concept, by the concept's `domain_id`. Adds the genders."""
    domains, pairs = {MALE: "Gender", FEMALE: "Gender"}, set()
    for domain, descendants in descendants_by_domain.items():
        for ancestor, members in descendants.items():
            for member in (ancestor, *members):
                domains[member] = domain
                pairs |= {(ancestor, member), (member, member)}
    ancestors, members = zip(*sorted(pairs), strict=True)
    return {
        "concept": build_table(
            concept_id=list(domains), domain_id=list(domains.values()), standard_concept=["S"] * len(domains)
        ),
        "concept_ancestor": build_table(ancestor_concept_id=ancestors, descendant_concept_id=members),
        "vocabulary": build_table(
            vocabulary_id=["None", "SNOMED"], vocabulary_version=[VOCABULARY_VERSION, "x"]
        ),
        "cdm_source": build_table(source_release_date=[RELEASE_DAY]),
    }
