# Metadata and timing are outside the privacy accounting

Known bug K25, from the [design of additions](continual-release.md). It stays open, except that an addition [no longer shows its columns](bug-addition-columns-visible.md).
There was no time for an attempt at the rest.

| Channel | Cause | What a fix needs |
|---|---|---|
| An addition shows that the site had a new patient | It is offered and charged as soon as it is frozen | An addition at every fixed interval, also an empty one |
| Two identical snapshots are recognizable | They have one cohort id, so that they are charged once | A new charge for every refresh, also after a lost disk |
| Timing shows the rough size of a cohort and of a test's complete cases | A pass takes time in proportion to its rows | Every answer delayed to the time of a public largest cohort |
| The epsilon of the rho spent so far is no proven bound | The spending is chosen adaptively; only the lifetime budget is fixed in advance | The bound of a privacy odometer, which is larger |

The accounting of merges got no second reading as part of this entry.

**Test.** `test_offer_does_not_show_that_one_patient_was_added` is expected to fail. The other channels have none: timing cannot be tested deterministically, and
the equal id is required by the tests of recovery.
