# A stopped or reaped child was supervised wrongly

Found by reading the code of the speed work, by a model. Each fault was then reproduced in a test.

| Symptom | Cause | Fix |
|---|---|---|
| A stopped child that converts answers, renders dossiers or explains edges delayed its worker for 60 s, against the promised 10 s. One of `verify` blocked it for good | `ForkedMap` waited for results, so its timeout had to exceed the slowest item | It reads each child's activity from /proc, as the replica does for a worker. It kills one that has not run for 5 s and is not waiting for a core |
| A first read of a graph waited for the fork of any idle worker: as long as a new worker takes to start, or 10 s for a stopped one | `fork_official_worker` took the pool's lock before it checked that the worker was the right one | It checks first. A fork of the official worker gets 2 s without activity, as a reader does |
| The replica could watch and then kill an unrelated process | A fork's parent reaps it at once, while a stopped grandchild keeps its connection open. Its id is then free | The id counts only together with the process's start time |

The kernel compiler follows its program by id too. A reused id only lets it finish the listed kernels, so it was left.

**Cost.** A child that waits for the disk for 5 s is killed, and its caller repeats that item.

**Tests.** `test_stopped_child_is_killed_and_a_slow_one_is_not`, `test_read_waits_neither_for_the_fork_of_another_worker_nor_long_for_a_stopped_one` and `test_process_that_reuses_the_id_of_a_fork_is_neither_watched_nor_signalled`.
