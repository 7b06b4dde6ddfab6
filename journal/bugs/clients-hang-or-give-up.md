# Clients hung, gave up, or skipped the replica that could serve them

Found by independent tests of the clients and of evidence, by a model. The wait at a hung replica was a documented limit.

| Symptom | Cause | Fix |
|---|---|---|
| Without a quorum, `graph download` and `dossier` never ended | Each failover of the request itself started a new request with a new timeout, and only the newest was read | The first outcome of any of them counts |
| `wait_for_search` raised if the outage preceded its first poll, and otherwise reported the outage as `paused` | It had no status to relabel | It keeps waiting, and calls `on_outage` instead of inventing a status |
| A client alternated between the unreachable leader and one follower | It followed a hint to the URL that had just failed | A request skips failed URLs until it has tried all |
| A computed read waited 300 s at a replica with a hung disk | The health probe succeeded | A replica that names itself slow gets the request sent to another too |

That limit stays for the replica itself: one with a hung disk, or without data yet, cannot serve the graph. So does the pause of writes when one of three replicas restarts while another is down. The client's failover covers both kinds
of replica whenever another replica runs.

**Tests.** `tests/client/test_outages.py` and `test_hint_to_a_failed_replica_does_not_keep_the_others_from_being_tried`.
