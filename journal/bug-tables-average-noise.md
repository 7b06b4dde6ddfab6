# Permuted and nested tables average the noise away (partly open)

Report: records 3. Found by an independent test that recorded the sites' releases, by a model.

**Symptom.** One table of 8 variables in its 28 forms cut the error on small cells from 33 to 7. With 248 nested tables it fell under 3, against a
promised 10. The accounted rho was not exceeded.

**Cause.** The noise key holds the query, and the query names an x and a y although a table does not depend on them. A further variable that is
constant at the site gives the same cells under another key. The floor applies to one answer.

**Fixed: permutations.** A site answers a table only with its names ascending. The coordinator always asked for that form, so no answer changes, and it costs nothing.

**Open: nested tables.** Three designs were considered, and none was built.

| Design | Obstacle |
|---|---|
| Refuse a table with a constant variable | The site would have to charge the marginals first, and a rare variable serves nearly as well |
| Key the noise by the cells alone | Changes every table, so it needs a new answer version. A rare variable defeats it too |
| Bound the summed precision of the tables that hold each variable | It covers the attack. But the ledger holds only hashes of queries, so it needs their variables, and the search must plan for the limit: about 10 tables a variable in a small study, and one with `--min-record-count 100` |

The third is the one to try. The budget alone bounds the deviation of any count from below by 1 / sqrt(2 rho), which is 2 at rho 0.125.

**Tests.** `test_equivalent_spellings_of_a_query_are_refused`, and the expected failure before it, in `tests/site/test_privacy_audit.py`.
