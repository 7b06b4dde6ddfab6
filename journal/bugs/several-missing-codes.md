# Several codes, or a code with `scale`, passed; an honest addition was refused

Found by an independent test of the steward's commands, by a model.

**Symptom.** -1 and -3 below counts, -1 with `scale = 0.05`, and -999 to -994 were each accepted and gave a false edge. An addition of
400 BRFSS rows was refused for 30 days of poor health, a frequent value of its snapshot.

**Cause.** The rule for counts required exactly -1, 0, 1, and float32 made -1 into -1.0000000149. A sixth code counted as stray rows.
Spikes of the addition alone were never compared with the snapshot.

**Fix.** Integers in the site's unit are restored exactly. Negative integers below counts are codes if a frequent one has a gap above it,
or if up to three end without a tail. A series with a conventional code may have 10 members. A value that is frequent in the snapshot,
and no spike there, is accepted in an addition up to 10 times its share. Cost: a signed score that stops at -2 or -3 needs `valid`.

| False alarms, before and after | Whole columns | Subsamples of 200-3,000 rows | The same as additions |
|---|---|---|---|
| BRFSS | 0, 0 of 30 | 1, 1 of 480 | 1, 0 of 480 |
| NHANES | 0, 0 of 393 | 0, 0 of 6,288 | 0, 0 of 6,288 |

**Tests.** `test_every_code_is_reported_at_any_scale` and the three after it in `tests/ingest/test_misreads.py`.
