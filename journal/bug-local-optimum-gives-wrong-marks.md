# Five wrong marks in a registry without any difficult trait (open)

Found by the independent test of a registry, on the control study of seed 4011. It is an instance of K7 and K42.

**Symptoms.** Beside 448 correct marks, `bmi --> weight` and `bmi --> education` (unresolved) are published, and an arrowhead at `female` on its edge with `smoker`. All have a support of 0.95 or more.

**Cause.** Two separations are chance cancellations, which every replicate shares.
- `age` and `bmi` are independent given their common effect `systolic_pressure`, and `alcohol`. That gives a collider at `education`, and three further wrong marks near it.
- `alcohol` and `smoker` have two common causes, `female` and `education`, with paths of opposite signs. A set with neither separates them, which gives a collider at `female`.

**Attempts that failed.**

| Rule | Seed 4011: wrong, correct | Unused control (1 wrong, 445 correct) |
|---|---|---|
| No fact with a leg that a rival disputes | 2, 438 | 1, 436 |
| Also no collider whose middle is in a rival's separator of the ends | 1, 411 | 1, 436 |

Neither changed an unused full registry. On random linear networks of 10 variables the first rule removed 11 correct marks and no wrong one. So neither was kept.

**Test.** `test_near_cancellation_gives_no_wrong_mark` in `tests/accuracy/test_known_errors.py` is an expected failure.
