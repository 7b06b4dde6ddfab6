# The cluster's status missed faults, and kept one that had ended

Found by independent tests under stress and of the operator's tools, by a model. The missed capped link is from [the fault campaign](../fault-campaign-of-0.3.0.md).

| Symptom | Cause | Fix |
|---|---|---|
| After full disks were freed, the leader reported "cannot store segments" for as long as it led | Only a later download cleared the error, and a leader downloads nothing | Every 3 s the replica writes and deletes a file of the size that failed |
| A follower could not load its renewed certificate, and `cluster status` said healthy | It shows the leader's view, which lacked that fault | Replicas send the error to their peers |
| A capped link was missed, or named only as unreachable with exit code 0 | A download that failed was discarded, and an unreachable member was no fault | A failed download counts as slow, and an unreachable member as degraded |

**An idle capped link.** `/health` and the metrics named it only once traffic filled it. Each replica now asks every peer for 64 kB of filler every 2.5 s,
and times it from the first TLS record to the last, which leaves out the round trip and the sender's load. Three slow samples in a row name the link, if another
link is twice as fast. This costs 2.3 GB a day for each direction of each pair, and at most a tenth of a slow link's time, or one sample in 20 s. A rate limit whose burst
exceeds 64 kB passes the sample, so only `cluster status` or real traffic shows it.

**Tests.** `test_failed_download_is_forgotten_once_the_disk_takes_writes_again`, `test_leader_reports_the_unusable_certificate_of_a_follower` and
`test_status_is_degraded_if_only_the_operator_cannot_reach_a_replica`; for the idle link, `test_idle_link_of_low_throughput_is_named`.
