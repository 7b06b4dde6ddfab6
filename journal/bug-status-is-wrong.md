# The cluster's status missed faults, and kept one that had ended

Found by independent tests under stress and of the operator's tools, by a model (stress 7, operator 5). K40 is from [the fault campaign](fault-campaign-of-0.3.0.md).

| Symptom | Cause | Fix |
|---|---|---|
| After full disks were freed, the leader reported "cannot store segments" for as long as it led | Only a later download cleared the error, and a leader downloads nothing | Every 3 s the replica writes and deletes a file of the size that failed |
| A follower could not load its renewed certificate, and `cluster status` said healthy | It shows the leader's view, which lacked that fault | Replicas send the error to their peers |
| A capped link was missed, or named only as unreachable with exit code 0 (K40) | A download that failed was discarded, and an unreachable member was no fault | A failed download counts as slow, and an unreachable member as degraded |

**Still open (K40).** `/health` and the metrics name a capped link only once traffic fills it, or once it delays a probe by 3 s. Timing it continuously would
use 250 kB for each pair of replicas and each measurement, on the very link that is slow.

**Tests.** `test_failed_download_is_forgotten_once_the_disk_takes_writes_again`, `test_leader_reports_the_unusable_certificate_of_a_follower` and
`test_status_is_degraded_if_only_the_operator_cannot_reach_a_replica`; the open case is `test_idle_link_of_low_throughput_is_named`.
