"""Sites whose clinical variables differ as populations do, and export errors to plant in one."""

from collections.abc import Callable

import numpy as np

from fedcausal.evidence.description.results import DescriptionRequest
from fedcausal.evidence.description.summaries import describe_variables
from fedcausal.ingest.table import MISSING_CODE, MemoryTable
from fedcausal.protocol.dictionary import Annotation, Variable, build_dictionary
from fedcausal.simulation.reference import PooledSites

# Name: the mean and deviation of a normal variable, and the step that it is rounded to.
_NORMAL = {
    "age": (58, 16, 1),
    "height": (169, 10, 1),
    "hemoglobin": (13.5, 1.7, 0.1),
    "ldl": (3.2, 0.9, 0.1),
    "score": (0, 1, 0.001),
    "temperature": (36.9, 0.5, 0.1),
}
# Name: the median and the logarithm's deviation of a log-normal variable, and its step.
_LOG_NORMAL = {
    "cost": (4000, 1.4, 1),
    "creatinine": (0.9, 0.3, 0.1),
    "crp": (4, 1.2, 0.1),
    "glucose": (5.8, 0.25, 0.1),
    "weight": (78, 0.22, 0.1),
}
_RATES = {"admissions": 0.4, "drugs": 4.0, "visits": 2.0}
_PREVALENCES = {"diabetes": 0.15, "female": 0.52, "hypertension": 0.35, "rare": 0.01, "smoker": 0.2}
_LEVEL_SHARES = {"ethnicity": (0.7, 0.15, 0.1, 0.05), "stage": (0.4, 0.3, 0.2, 0.1)}

DICTIONARY = build_dictionary(
    [
        *(Variable(name, "continuous") for name in (*_NORMAL, *_LOG_NORMAL, *_RATES)),
        *(Variable(name, "binary", ("0", "1")) for name in _PREVALENCES),
        Variable("ethnicity", "categorical", ("a", "b", "c", "d")),
        Variable("stage", "ordinal", ("I", "II", "III", "IV")),
    ],
    annotations=[Annotation("ldl", "mmol/L", "The last value before the index date")],
)


def _fill_values(share: float, value: float) -> Callable[[np.ndarray], np.ndarray]:
    return lambda values: np.where(np.arange(len(values)) % 100 < 100 * share, value, values)


# By name: the variable, the expected kind of finding, and the change of its values.
ERRORS = {
    "LDL in mg/dL": ("ldl", "unit", lambda values: values * 38.67),
    "Creatinine in umol/L": ("creatinine", "unit", lambda values: values * 88.4),
    "CRP in mg/dL": ("crp", "unit", lambda values: values / 10),
    "Weight in pounds": ("weight", "unit", lambda values: values * 2.2046),
    "Height in inches": ("height", "unit", lambda values: values / 2.54),
    "Temperature in Fahrenheit": ("temperature", "unit", lambda values: values * 1.8 + 32),
    "Score in percent": ("score", "unit", lambda values: values * 100),
    "Diabetes inverted": ("diabetes", "coding", lambda values: 1 - values),
    "Ethnicity in reverse order": ("ethnicity", "coding", lambda values: 3 - values),
    "Stage shifted by one": ("stage", "coding", lambda values: np.minimum(values + 1, 3)),
    "No smoker recorded": ("smoker", "coding", lambda values: values * 0),
    "10% of hemoglobin is 0": ("hemoglobin", "heap", _fill_values(0.1, 0)),
    "10% of weight is 999": ("weight", "heap", _fill_values(0.1, 999)),
    "45% of glucose is imputed": ("glucose", "heap", _fill_values(0.45, 5.8)),
    "20% of glucose is imputed": ("glucose", "heap", _fill_values(0.2, 5.8)),
    "CRP has a detection limit of 5": ("crp", "heap", lambda values: np.maximum(values, 5)),
}


def draw_columns(generator: np.random.Generator, row_count: int, shift: float) -> dict[str, np.ndarray]:
    """`shift` is the deviation between sites of each mean, in deviations, and half that of each log odds."""

    def draw_scores() -> np.ndarray:
        scores = 0.5 * frailty + 0.866 * generator.normal(size=row_count)
        return generator.normal(0, shift) + scores * np.exp(generator.normal(0, shift / 2))

    frailty, columns = generator.normal(size=row_count), {}
    for name, (mean, deviation, step) in _NORMAL.items():
        columns[name] = np.round((mean + deviation * draw_scores()) / step) * step
    for name, (median, deviation, step) in _LOG_NORMAL.items():
        columns[name] = np.round(median * np.exp(deviation * draw_scores()) / step) * step
        columns[name][generator.random(row_count) < generator.uniform(0, 0.4)] = np.nan
    columns["age"] = columns["age"].clip(18, 90)
    for name, rate in _RATES.items():
        columns[name] = generator.poisson(rate * np.exp(generator.normal(0, shift) + 0.3 * frailty)).astype(
            float
        )
    for name, share in _PREVALENCES.items():
        log_odds = np.log(share / (1 - share)) + generator.normal(0, 2 * shift) + 0.7 * frailty
        columns[name] = (generator.logistic(size=row_count) < log_odds).astype(np.uint8)
    for name, shares in _LEVEL_SHARES.items():
        weights = np.array(shares) * np.exp(generator.normal(0, 2 * shift, len(shares)))
        columns[name] = generator.choice(len(shares), row_count, p=weights / weights.sum()).astype(np.uint8)
    columns["smoker"][generator.random(row_count) < 0.2] = MISSING_CODE
    return columns


def plant_error(columns: dict[str, np.ndarray], error_name: str) -> dict[str, np.ndarray]:
    name, _, change_values = ERRORS[error_name]
    values = columns[name]
    is_missing = values == MISSING_CODE if values.dtype == np.uint8 else np.isnan(values)
    return columns | {name: np.where(is_missing, values, change_values(values)).astype(values.dtype)}


def create_sites(site_columns: dict[str, dict[str, np.ndarray]], seed: int) -> PooledSites:
    tables = {
        site: MemoryTable(
            {
                name: item if item.dtype == np.uint8 else item.astype(np.float32)
                for name, item in columns.items()
            }
        )
        for site, columns in site_columns.items()
    }
    return PooledSites(DICTIONARY, tables, seed, thread_count=2)


def describe_sites(sites: PooledSites, withheld_sites=(), **request):
    return describe_variables(
        sites.build_summary_roster(), sites, withheld_sites, DescriptionRequest(**request)
    )
