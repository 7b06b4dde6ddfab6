# Valid exports that resemble faulty ones are refused (partly open)

**Found by** a review of the documents and the journal, by a model.

**Symptom.** `1.234` beside `1234` as two patients, a real 9 beside 1 to 5, the output of `sum` as a sidecar, and that of `wc -l` in `NAME.rowcount`.

**Fixed: `sum`.** Its form was unknown. Both of its algorithms, BSD's and System V's, are now checked. Test: the forms `bsd_sum` and `system_v_sum` in `tests/ingest/test_sidecars.py`.

**Open, because a faulty export has the same bytes.** Accepting the valid one would accept the other silently, so each is refused with its remedy.

| Valid export | Faulty export with the same bytes | What accepting it would cost | Remedy |
|---|---|---|---|
| The patients `1.234` and `1234` | One patient twice, in two concatenated extracts of which one went through a German spreadsheet | A patient in two rows, so more privacy loss than the budget states | A letter before each identifier |
| Doses of 1 to 5 and 9 | A scale of 1 to 5, with 9 for "unknown" (`test_small_code_beside_a_short_scale_is_refused`) | False edges between the variables that share the code | `valid = [9]` |
| 3 rows and a header, beside a `.rowcount` of 4 from `wc -l < FILE` | 4 rows of which one is lost, beside their true count (the form `count` in `tests/ingest/test_sidecars.py`) | A truncated export passes its check | Name the file `.lines` or `.wc`, or keep the name that `wc -l FILE` prints |

Deciding the period from the rest of the column was rejected: `12.34` elsewhere shows that it is no separator, but an addition of a few patients has no such evidence, so one patient's hash would differ between two exports.

**Test.** The last three tests of `tests/ingest/test_open_bugs.py` are expected failures.
