"""Where the OMOP Common Data Model, versions 5.3 and 5.4, stores the records of each domain."""

from collections.abc import Mapping
from dataclasses import dataclass
from typing import Literal

ValueDomain = Literal["measurement", "observation"]
Domain = Literal["condition", "drug", "procedure", "device", "visit", "measurement", "observation", "death"]
# Each has the column DOMAIN_concept_id in the table `person`.
PersonDomain = Literal["gender", "race", "ethnicity"]


@dataclass(frozen=True)
class DomainTable:
    name: str
    concept_column: str
    date_column: str


DOMAIN_TABLES: Mapping[Domain, DomainTable] = {
    "condition": DomainTable("condition_occurrence", "condition_concept_id", "condition_start_date"),
    "drug": DomainTable("drug_exposure", "drug_concept_id", "drug_exposure_start_date"),
    "procedure": DomainTable("procedure_occurrence", "procedure_concept_id", "procedure_date"),
    "device": DomainTable("device_exposure", "device_concept_id", "device_exposure_start_date"),
    "visit": DomainTable("visit_occurrence", "visit_concept_id", "visit_start_date"),
    "measurement": DomainTable("measurement", "measurement_concept_id", "measurement_date"),
    "observation": DomainTable("observation", "observation_concept_id", "observation_date"),
    "death": DomainTable("death", "cause_concept_id", "death_date"),
}
