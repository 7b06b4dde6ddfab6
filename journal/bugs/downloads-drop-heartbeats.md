# Downloads on a full link deposed leaders

**Found by** a run on separate machines, by a model.

**Setup.** 3 replicas and 500 sites on 11 machines. Each replica's whole link, also to its peers, had 100 Mbit/s with a short queue, and packets of up to 60 kB. 20 clients downloaded a bundle of 236 MB, beside a search from stored answers.
The earlier run had capped only the links between the hospitals and the replicas.

**Symptom.** Four elections before any fault, 6 healthy sites recorded as offline, and 2 of 20 downloads failed for lack of a quorum once the leader was killed.

**Cause.** The machines' default congestion control was BBR, which does not slow down for loss. The queue then dropped small packets too. Three losses in a row delay a heartbeat beyond the election timeout.

| Attempt, one run each | Seconds without a fault | Elections | A follower lost its leader |
|---|---|---|---|
| BBR | 70 | 4 | Over 15 times |
| BBR, and linear retransmission timeouts between replicas | 100 | 4 | 30 times |
| CUBIC for responses | 70 | 0 | Twice |
| CUBIC, and linear timeouts | 100 | 0 | Once |
| **Reno for responses** | 70 | 0 | 3 times |

**Fix.** If the default is BBR, the API's sockets use Reno. CUBIC, Linux's own default, stays. Only Reno is open to a user without privileges on a machine whose default is BBR.

**Cost.** On such a machine, a download over a path with random loss is slower. That was not measured.

**Open.** With Reno, all 20 downloads succeeded within 222 s although the leader was killed after 70 s. But that kill caused two elections instead of one, and 2 records of a healthy site as offline. No graph lacked a site.

**Test.** `test_responses_use_a_congestion_control_that_yields_to_loss` checks the option. No test shapes a link.

## Question for separate machines

Do 20 downloads of a full-size bundle, during a first search and with one replica killed halfway, still cause a second election or an offline record, and why? The local proxy has no loss and no congestion control, so only real links can show it.
The smallest cluster has 3 replicas at 100 Mbit/s, 4 machines for 80 sites, of which 40 join before the second search, and 2 for the clients.

`benchmarks.full_size` ran once for each packet size, on commit 7698274d, with 40 downloads of a bundle of 44 MB. The leader was killed after it had sent 310 MB. The second search had ended shortly before.

| Largest packet | Downloads that succeeded | Seconds | Elections | Offline records | Bytes that the replicas sent, with headers and replication |
|---|---|---|---|---|---|
| 60,000 bytes | 40 | 104 | 3 | 0 | 3.0 GB |
| 1,500 bytes | 40 | 100 | 1 | 0 | 2.5 GB |

The earlier runs had packets of 60 kB too. A round trip of that link holds only 8 of them, so 20 connections overfill it even at their smallest windows, and no congestion control can yield. Ordinary packets do not show the fault.
