# A graph that was published just before an upgrade got no explanations

**Found by** an independent test, by a model.

**Symptom.** The leader was stopped within seconds of a publication, and no later release can compute them.

**Cause.** They are computed 10 s after the publication, and nothing made a stop wait for that.

| Option | Verdict |
|---|---|
| `cluster status` is degraded until every graph is explained | The first plan, and what the expected failure demanded. A graph can be published between the status and the stop, so it leaves the race. It would also make the status and `/health` degraded for 10 s or more after every search |
| Store the explanations with the publication | No race, but every graph would wait for them |
| **A leader that gets SIGTERM cancels its searches, commits an empty command, and explains the remaining graphs** | The empty command follows any publication that is in flight. It also covers a cluster of one replica, and any order of the upgrade |

**Fix.** `Leader.prepare_stop`. The replica serves and leads meanwhile. It exits after 600 s, at a second signal, or when its term ends. The systemd unit now signals only the main process,
and a graph gets a second attempt for the earlier unit, which also signals the workers.

**Cost.** Stopping a leader within about 10 s of a publication takes as long as the explanations, and searches wait that long.

**Limits.** The old release must have this code, so it helps from the upgrade after 0.12.0. A leader that crashes in those seconds, and is succeeded by an upgraded replica, still leaves the graph unexplained.
The graph's saved verifier computes the explanations from its bundle.

**Test.** `tests/system/test_leader_stop.py`, which replaces the expected failure about the status.
