"""A study of one drug with a binary, a continuous and a time-to-event outcome."""

import math

import numpy as np
import pandas as pd

DICTIONARY = """name,type,time,horizon,tier
age,continuous,,,1
diabetes,binary,,,1
drug,binary,,,2
injury,binary,,,3
fracture,binary,,,3
pressure,continuous,,,3
stroke,event,years,4,3
"""
SITE_COUNT, ROW_COUNT = 5, 60_000


def write_study(directory, site_count=SITE_COUNT):
    (directory / "sites").mkdir(parents=True)
    (directory / "variables.csv").write_text(DICTIONARY)
    for site in range(site_count):
        rng = np.random.default_rng(site)
        age, diabetes = rng.normal(size=ROW_COUNT), rng.random(ROW_COUNT) < 0.4
        drug = rng.logistic(size=ROW_COUNT) < -0.5 + 0.5 * age + 0.6 * diabetes
        event_times = rng.exponential(8 / np.exp(0.4 * age + 0.4 * diabetes + math.log(0.75) * drug))
        censoring_times = rng.uniform(0, 5 / (1 + drug))
        columns = {
            "age": 60 + 10 * age,
            "diabetes": diabetes,
            "drug": drug,
            "injury": rng.logistic(size=ROW_COUNT) < -1 + 0.4 * age + np.where(diabetes, 0.7, -0.2) * drug,
            "fracture": rng.logistic(size=ROW_COUNT) < -1 + 0.5 * age,
            "pressure": rng.normal(130 + 5 * age - 4 * drug, 10),
            "stroke": event_times < censoring_times,
            "years": np.minimum(event_times, censoring_times),
        }
        pd.DataFrame(columns).to_parquet(directory / "sites" / f"site{site}.parquet")
    return directory
