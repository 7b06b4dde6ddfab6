# One table for a variable and its neighbours

Figures are on tuning seeds with default privacy. "Nine networks" are five `discrete_network` studies, and Alarm, Insurance, Child and Hepar II at 4 million rows.
"Random tables" are 48 networks of 10 or 20 variables from `testbed/accuracy_cases.py`, at 25,000 and 215,000 rows.

## Problem

Release 0.2.0 published 12 false `adjacent` edges among 551 on the nine networks, all with a support of about 1, and 66 on the random tables (0.1.0: 17).

**Wrong guess: the allowance ran out.** Traces showed four other causes:

- Each table answered one test, whose set came from the marks. Where moments miss interactions, the marks are wrong too, so the true parents were often never tried.
- Edges were ranked by how weak they were. Two children of the same interacting parents can have a partial correlation of 0.8 (`HREKG` and `HRSAT` in Alarm).
- A table that contradicted the moments without the power to remove the edge changed nothing. The edge stayed `adjacent`.
- Replicates derived their own sets, so a row-level result often did not apply to them, and they disputed it.

## Design

A table of up to 8 variables contains every smaller table. Summing over a variable adds the noise of its cells, so a small test has the noise of the whole table, but it costs no budget.
So a discrete variable gets one table with its most relevant neighbours, and a descent on the upper bound tries their subsets. The key's `restriction` names the variables that
are summed over, so a record still depends on its key alone. A table's query lists its variables in ascending order, whatever their roles.

| Step | Nine networks: mean F1, false `adjacent` | Random tables: false `adjacent` |
|---|---|---|
| 0.2.0 | 0.966, 12 | 66 |
| Family tables; a contradiction makes the pair `unresolved` | 0.982, 0 | 30 |
| A table's tighter bound replaces a moment separation | 0.988, 0 | 30 |
| A later round sizes the table by the effect that tables showed | 0.989, 0 | 22 |
| Any estimate under half of the moments' is a contradiction | 0.989, 0 | 14 |

| Alternative | Result |
|---|---|
| Noise at most 1/10, **1/20**, 1/40, 1/80 of the effect | False `adjacent` on the nine networks: 1, **0**, 3, 8. On random tables 25, **30**, 43, 43, with 231, **116**, 91, 90 unresolved |
| Always three members | Random tables: 23 false, but 206 unresolved against 116 |
| Ignore the marks when ranking neighbours | 3 false `adjacent` |
| Keep in every set the members that only one end depends on, for effects that change sign | No change in any count, so removed |
| Remove an edge at 2 standard errors instead of 3 | F1 0.991, 3 more missed edges on random tables. Not taken: it narrows the gap between the two claims |

## Mistakes

- Replicates run in lockstep, and their batches were joined under the first one's method. Row-level tests ran as moment tests, and 35% of the replicates "disputed" true separations.
- Two near copies each separate the other from a third variable, so such pairs of removals are refused. Judging that by the best set refused many true removals, because a best set holds
  irrelevant members. It is now judged by the members that every separating set has.
- Storing the smallest separating set chose sets that only just passed, which replicates then reversed. The smallest set without a trace of an effect does not.
- A continuous variable has 0 levels, so a "table" with one had 0 cells and no noise. Its subsets ran as thousands of regressions. A nightly search that ran out of quota exposed it.
- Whitening a 200-level end costs more than the whole search. Ends over 64 levels get no table tests.

## Cost

A `registry` search of 100 variables decides about 3,300 table tests, in 4 s on one thread. On a clique of 150 they take 10 s. Each is several NumPy calls; a kernel would remove most of that.
