"""How often the check for missing-value codes refuses a valid column, and how often it finds a planted code.

python -m benchmarks.valid_exports [FIRST_SEED]
"""

import sys
from collections import Counter
from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

from fedcausal.ingest.errors import DataError
from fedcausal.ingest.sources.source import adapt_table
from fedcausal.ingest.table import MemoryTable
from fedcausal.ingest.validation.missing_codes import check_missing_codes
from fedcausal.protocol.dictionary import Variable, build_dictionary

ROW_COUNTS = (30, 300, 3000, 60_000)
SEED_COUNT = 10
PLANTED_CODES, PLANTED_SHARE = (-999, -1, 999, 9999), 0.02
# Each takes a generator and a row count. No column has a code for missing values.
COLUMNS: dict[str, Callable[[np.random.Generator, int], NDArray]] = {
    "blood pressure": lambda g, n: g.normal(130, 18, n).round(),
    "pressure in steps of 10": lambda g, n: g.normal(130, 18, n).round(-1),
    "temperature": lambda g, n: (36.8 + g.standard_t(4, n) / 3).round(1),
    "creatinine": lambda g, n: g.lognormal(0, 0.6, n).round(2),
    "ferritin": lambda g, n: g.lognormal(5, 1.3, n).round(),
    "birth weight": lambda g, n: g.normal(3400, 550, n).round(-1),
    "base excess": lambda g, n: (2 * g.standard_t(3, n)).round(),
    "saturation": lambda g, n: 100 - g.negative_binomial(2, 0.4, n),
    "age, capped at 90": lambda g, n: g.normal(68, 15, n).round().clip(18, 90),
    "eGFR, capped at 60": lambda g, n: g.normal(75, 25, n).round().clip(5, 60),
    "CRP, floored at 5": lambda g, n: g.lognormal(1.5, 1.4, n).round().clip(5),
    "D-dimer, capped at 20": lambda g, n: g.lognormal(0, 1.3, n).round(2).clip(0.19, 20),
    "viral load": lambda g, n: np.where(g.random(n) < 0.7, 20, g.lognormal(8, 2.5, n).round()),
    "coma scale": lambda g, n: np.where(g.random(n) < 0.06, 3, (16 - g.geometric(0.6, n)).clip(3)),
    "Apgar score": lambda g, n: (10 - g.poisson(1.1, n)).clip(0),
    "sedation scale": lambda g, n: g.normal(-0.7, 1.6, n).round().clip(-5, 4),
    "rating of 1 to 5": lambda g, n: g.integers(1, 6, n),
    "dose": lambda g, n: g.choice([0, 5, 10, 20, 40, 80], n, p=[0.5, 0.05, 0.15, 0.15, 0.1, 0.05]),
    "titre": lambda g, n: 40 * 2 ** g.poisson(1.5, n),
    "days of supply": lambda g, n: g.choice([7, 14, 28, 30, 90], n, p=[0.1, 0.1, 0.1, 0.5, 0.2]),
    "oxygen fraction": lambda g, n: g.choice([21, 28, 30, 35, 40, 50, 60, 100], n),
    "visits": lambda g, n: g.negative_binomial(1, 0.2, n),
    "rare count": lambda g, n: g.poisson(0.02, n),
    "length of stay": lambda g, n: g.lognormal(1.3, 0.9, n).round(),
    "cost with zeros": lambda g, n: (g.random(n) < 0.7) * g.lognormal(7, 1.5, n).round(2),
    "pack-years": lambda g, n: (g.random(n) < 0.4) * g.gamma(1.5, 15, n).round(),
    "years of school": lambda g, n: (g.random(n) < 0.97) * g.normal(12, 3, n).round().clip(1, 22),
    "radiation dose with zeros": lambda g, n: (g.random(n) < 0.6) * g.normal(55, 8, n).round(1),
    "year": lambda g, n: g.integers(1995, 2027, n),
    "constant": lambda g, n: np.full(n, 37),
    "nearly constant": lambda g, n: np.where(g.random(n) < 0.98, 1, g.normal(1, 0.2, n).round(2)),
    "nearly always 0": lambda g, n: np.where(g.random(n) < 0.98, 0, g.normal(0, 1, n)),
    "98% missing": lambda g, n: np.where(g.random(n) < 0.98, np.nan, g.normal(50, 10, n).round()),
}


def is_refused(values: NDArray) -> bool:
    table = MemoryTable({"x": values.astype(np.float32)})
    try:
        check_missing_codes(adapt_table(table, build_dictionary([Variable("x", "continuous")])), table)
    except DataError:
        return True
    return False


def main() -> None:
    first_seed = int(sys.argv[1]) if len(sys.argv) > 1 else 0
    refusals, detections = Counter[str](), Counter[int]()
    for seed in range(first_seed, first_seed + SEED_COUNT):
        generator = np.random.default_rng(seed)
        for name, draw_column in COLUMNS.items():
            refusals[name] += sum(is_refused(draw_column(generator, count)) for count in ROW_COUNTS)
            values = draw_column(generator, 3000)
            is_code = generator.random(len(values)) < PLANTED_SHARE
            detections.update(code for code in PLANTED_CODES if is_refused(np.where(is_code, code, values)))
    for name, count in (+refusals).most_common():
        print(f"{name}: {count} of {SEED_COUNT * len(ROW_COUNTS)} refused")
    print(f"Valid columns: {refusals.total()} of {len(COLUMNS) * SEED_COUNT * len(ROW_COUNTS)} refused")
    print(f"Of {len(COLUMNS) * SEED_COUNT} columns with each planted code, refused: {dict(detections)}")


if __name__ == "__main__":
    main()
