# One request ended or exhausted replicas

**Found by** independent tests, each by a model.

| Symptom | Cause | Fix |
|---|---|---|
| A NaN in an offer ended all replicas, at every start | `frozen_cohorts` was stored unchecked, as JSON `null`, and the preload let the decoding error out | It is checked like `cohorts`. A stored offer that cannot be decoded is read without that field, which is only displayed |
| A follower without file descriptors exited | The same preload | `duties.repeat_duty` restarts every background task after any error |
| Reusing an archived search's id ended both followers, and failed a running search | The search named its baseline by id | It pins the graph and roster by digest, and keeps both live. An archive or a failover no longer changes its baseline either |
| A 388 KiB knowledge file took gigabytes | A Tetrad group was expanded before it was counted | Edges and characters are counted first. Patterns and matched pairs have limits too |
| A 96 MB submission took 2.8 GB, and deposed the leader | Lists had no `max_length` | Answers, conditioners, variable names and arrays are bounded while they are decoded |

The review found three more. A command is now decoded before it is logged. A `KeyError` or the like inside a command is logged and returned, because
every replica would meet it at every replay. The progress reporter ended at its first failed commit, and now repeats it.

**Cost.** Knowledge above the limits in `docs/search.md` is refused.

**Tests.** `tests/coordinator/test_request_limits.py`, and `test_running_search_keeps_its_baseline_after_an_archive_and_a_reuse_of_the_id`.
