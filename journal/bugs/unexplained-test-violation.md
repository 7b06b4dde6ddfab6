# One unexplained violation in a test of charging

Known from one run of the full test suite. The fault was in the test's fake coordinator.

**Symptom.** `test_process_killed_after_the_replicas_commit_is_not_charged_again` once ended with a violation in the fake coordinator, whose text was not shown. That list holds
both errors of the request handler and releases without a charge.

**Cause.** The test kills the site, which can cut a concurrent request between its headers and the end of its body. The fake recorded the resulting decoding error as a violation.
Since 347d865 it drops such a request, and prints any violation.

**Attempts to reproduce it.** None recurred in 160 runs of the test. An independent test of the site, by a model, killed a real site 43 times just after a ledger commit, 10 times
with `state/` lost: 543 distinct charges, and no rejected answer.

**Reproduced under CPU starvation.** Three loops of the test shared one core, with 347d865's check removed. Two failed, at their 5th and 7th run, and the third passed over 50 runs.
Both failures were a poll with 0 of its 41 bytes: `InputError('malformed WorkPoll message: Input data was truncated')`. No run had a release without a charge.

**Test.** The original one.
