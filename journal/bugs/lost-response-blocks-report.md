# A lost response blocked a report for an hour

Found by a review of the client, by a model, and then reproduced.

| Symptom | Cause | Fix |
|---|---|---|
| After faults that led the client back to its first replica, a computed read was not sent again | The client compared URLs | It compares routes, which differ after every failover |
| If a firewall silently dropped the idle connection, a report or `graph stability` waited for its whole timeout | The health probe uses another connection | The request is sent again after 1, 2, 4, ... minutes. The replica computes it once |

TCP keepalive was rejected, because it ends at a proxy.

**Failed attempt.** Copies were also sent without a quorum, and their failures ignored. Their failover caused a further copy, whose failure ended a request that would have succeeded. Now none is sent without a quorum.

**Cost.** Up to 6 more connections in an hour, each of which may receive the response.

**Tests.** `test_slow_call_is_sent_again_if_its_response_is_lost` and `test_accepted_slow_call_outlasts_a_loss_of_the_quorum`.
