# An addition was refused for one real value above a clipped bound

**Found by** an independent test of recent fixes, by a model.

**Symptom.** With stays clipped at 30 days, an addition of 30 patients was refused for one stay of 99 days.

**Cause.** The addition's unclipped values were compared with the snapshot's clipped ones, so 99 looked new, and one row of a new conventional code suffices.

**Fix.** If the snapshot has a heap at the bound, with 3 times the rows of the next lower value, that rule omits values up to 5 times the bound.
Three rows of 99 after a gap, or one of 999 or -9, are still refused.

**Cost.** One or two rows of a real code in that range pass, and are clipped. A real value beyond it still needs `valid`.

**Test.** `test_addition_may_continue_a_clipped_tail` in `tests/ingest/test_ambiguous_exports.py`.
