# Nearly deterministic networks gave false edges

Partly fixed. On munin1 at 4 sites of a million rows, over a tenth of the `adjacent` edges were false. Release 0.8.0 had the same fault.

**Causes.** The 17 false edges of tuning seeds 1 and 2 had two causes.

- In 10, a close correlate outside the set fixes one end. The test given it is undefined, but it was never asked: the ridges of the pooled matrix predict no separation.
  Noise can also leave the fixed end some variance, and the test then shows a dependence at 15 times the usual error.
- In 7, a conditioner such as a severity explains much of both ends, and another cause acts only through an interaction with it. The additive test keeps the effect even given the true parents.
  Only 86% of munin1's variables have at most 8 levels, so the study gets no tables.

**Fix.** `checks/determinism.py` has one check for each. `check_determined_ends` adds each close correlate of an end to the pair's set. If that fixes the end, the edge is `unresolved`,
and so is the correlate's separation from the other end. `check_dominant_conditioners` covers two categorical ends in a study without tables.

| Seeds 1 and 2 | False `adjacent` edges | True `adjacent` edges |
|---|---|---|
| Neither check | 17 | 126 |
| `check_determined_ends`, with undefined tests only | 7 | 125 |
| Both checks | 0 | 104 |

The checks also make 15 falsely separated pairs `unresolved`, and 56 rightly separated ones. Before the limit of 12 standard errors, they had no finding in six searches of small clinical studies, and changed no score of ALARM in two seeds.

No tuning used seed 302. Its rows were searched with two draws of the families' noise.

| Seed 302, 273 true edges | False `adjacent` edges | `unresolved` pairs | Missed edges | Wrong marks |
|---|---|---|---|---|
| Release 0.8.0 | 13 of 82 | 2,314 | 65 | 0 of 18 |
| Neither check | 6 of 74 | 2,106 | 58 | 0 of 88 |
| Both checks | 1 of 58 | 2,148 | 53 | 0 of 87 |

With the other draw, and before the limit of 12 standard errors, the false edges fell from 10 of 80 to 1 of 59.

**Failed attempts.**

- Tables for munin1, at a tabular share of 70%: seed 2 had 9 false edges without the checks, as before.
- Doubting every test whose error grows tenfold lost true edges among continuous variables with a correlation of 0.94. The test must now also be under 12 standard errors.
- Requiring a dependence given each further common neighbour would have removed 4 of 5 remaining false edges in seed 2, and about a third of the true ones. It was not built.

**Open.** If the order puts the dominant cause after both effects, it is in no set, and the false edge stays. The remaining false edge of seed 302 was not read.

**Tests.** `tests/accuracy/test_near_determinism.py`, with one expected failure.
