# Doses and titres beside a text code were refused

**Found by** an independent test of sites, by a model. It is a regression of [an earlier fix](code-beside-declared-scale.md), and was never released.

**Symptom.** FiO2 with `codes = { RA = 21 }` and ten numbers from 24 to 100 was refused for its 100. So were titres and doses, all of which release 0.4.0 accepted.

**Cause.** An isolated value that is no conventional code needs 10 distinct values below it, which exempts doses. The search that keeps declared values added them to that count.

**Fix.** With fewer than 10 declared values, that search reports only conventional and negative codes.

**Cost.** An unconventional positive code beside fewer than 10 declared and fewer than 10 other values passes, as in 0.4.0.

**Tests.** `test_few_doses_beside_declared_values_are_accepted` and the next in `tests/ingest/test_ambiguous_exports.py`.
