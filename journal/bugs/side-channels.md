# Metadata and timing are outside the privacy accounting

Known from the [design of additions](../continual-release.md). It stays open in part. An addition [no longer shows its columns](addition-columns-visible.md).

## An addition showed a new patient

**Symptom.** After three nights with one patient each, the offer listed three additions. After three nights without any, it listed one.

**Cause.** Every empty export after the first counted as a repetition of it.

**Fix.** Each newly written empty export is an addition, with its own id and its charged noisy count. The coordinator sees only that the job ran.

**Cost.** Empty exports count towards the 400 additions of a snapshot, and towards a pool's next release.

**Still open.** A steward who runs `--add` only when there are new patients shows that by running it. Hiding the command needs a daily slot that the service creates itself, which was not built.

## Other channels

| Channel | Why it stays |
|---|---|
| Two identical snapshots are recognizable | After a lost disk, a repeated export and an unchanged refresh are the same input. The first must give the paid answers again, or it is charged twice. So the second does too, while a changed one cannot |
| Timing shows the rough size of a cohort and of a test's complete cases | Only a delay of every answer to the time of a public largest cohort hides it, and the time of a pass has no upper bound on a busy machine. Not built. The answers state both sizes with noise |
| The epsilon of the rho spent so far is no proven bound | The spending is chosen adaptively. The guarantee is the lifetime budget, which is fixed in advance. A privacy odometer was not built |

**Tests.** `tests/site/test_empty_additions.py`. `test_offer_does_not_show_that_one_patient_was_added` and `test_offer_does_not_show_whether_a_refresh_changed_a_record` are expected to fail. Timing cannot be tested deterministically.

**Since [epochs](../epochs.md).** A small addition causes no request (`tests/site/test_hidden_additions.py`), and each pass is followed by [a random delay](../answer-timing.md). Equal exports stay recognizable, and that expected failure remains.
