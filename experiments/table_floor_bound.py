"""Compares the tables' floor with a bound that adds up across queries. See journal/answer-versions.md.

python -m experiments.table_floor_bound

The additive bound adds one record to a cell, spread evenly over the other variables' levels. A table with
noise of precision 1 then has the information 1 / (its cells within that cell), for every query alike.
"""

import math
from itertools import combinations

import numpy as np

from fedcausal.queries.family.contingency_floor import TablePrecision

FLOOR_MARGIN, MAX_CELL_SIZE = 2.0, 8
PLANS = {
    "1 table of 8": [range(8)],
    "2 disjoint tables of 5": [range(5), range(5, 10)],
    "5 tables of 8 among 10": [[item for item in range(10) if item // 2 != index] for index in range(5)],
    "all triples of 10": list(combinations(range(10), 3)),
    "all pairs of 10": list(combinations(range(10), 2)),
}


def main():
    for name, plan in PLANS.items():
        tables = [set(table) for table in plan]
        variables = sorted(set().union(*tables))
        cells = TablePrecision([sorted(table) for table in tables], dict.fromkeys(variables, 2))
        released = FLOOR_MARGIN * cells.compute_maxima(np.ones(len(tables))).max()
        additive = max(
            math.fsum(0.5 ** len(table.difference(cell)) for table in tables)
            for cell in combinations(variables, MAX_CELL_SIZE)
        )
        print(f"{name}: {math.sqrt(additive / released):.2f} times the noise")


if __name__ == "__main__":
    main()
