# A delayed copy of a refused fit request spent the allowance

Found by three independent tests, by models (`refused_fit_is_applied_later.py`, `delayed_fit_applies_after_refusal.py`).

**Symptom.** The retry of a delayed request got 400. The first copy arrived once the cause had ended, got 200, and took a year's allowance.

**Cause.** `Context.commit` took one segment, so the route called the writer itself, without the `WriteRequest` that `check_not_refused` needs.

**Fix.** `Context.commit` takes any number of segments, and the route uses it. The request's digest is part of its path, so two different fits on one graph do not conflict.
The other direct commits are safe: a refusal's own record, a witness's report, the acceptance of one rollback by its id, and decided tests, which cost nothing and never change.

**Cost.** None.

**Test.** `test_delayed_copy_of_a_refused_request_starts_no_fit`.
