# Downloads that cannot collapse the cluster

**Problem.** At full size, half of eight simultaneous downloads failed without any fault, and one client then filled all three replicas' disks. Three mechanisms fed each other:
a full link delayed the client's probe, each retry added a transfer without ending the last, and each transfer had its own file beside the log.

## Decisions

Only the chosen options were built. The others were rejected by reasoning, not by measurement.

| Question | Options | Choice |
|---|---|---|
| When a client leaves a replica | A longer probe timeout; arriving bytes count as a response | Bytes. A longer timeout slows every failover, and a longer queue defeats it. A request that has no bytes yet quadruples its grace period with each replica that it leaves, so it settles when all links are full |
| A slow call whose route changes | A bounded number of copies; moving the one attempt | Moving it, only to a replica with a quorum, with a doubling pause. The earlier replica still finishes and caches its computation |
| Ending an attempt in another thread | Closing the client; a flag; `shutdown` on a duplicate of the socket | `shutdown`. A flag does not wake a blocked read, and OpenSSL would use a closed descriptor's number for another file |
| The validator | A hash of the inputs; a hash of the bytes | The bytes. Replicas with another zlib or release could deflate equal inputs differently, and the client would join two archives |
| A response that starts before the explanations exist | No early start; no resumption; a tag of the head alone | The head's tag, which resumes only within the head. The early start overlaps the transfer with the explanations |
| The key of a shared file | The whole task; the task without the answer segments | Without them, for a signed bundle. They grow with each answer of a running search, and the bundle omits those answers. Consent, fits, cohort signatures and the signing key are in the key |
| Protecting the log's space | An estimate before the build; a check at each write | Each write, since the size is unknown before. A replica also deletes its bundles if the log grows into the reserve |
| A client that stops reading | A timer on asyncio's write buffer; `TCP_USER_TIMEOUT` | The kernel's. The buffer drains in steps of up to a megabyte, so a timer would cut slow clients |
| A fourth bundle | A queue in the replica; 503 | 503, so that the client tries another replica. A download waits through such refusals for up to an hour, and a file that has been in use for 10 minutes gives way |

A backup was left as it is. It has one request in flight, and keeps each finished segment, so it resumes by segment. A site's heartbeats and long polls repeat only after the previous one has ended.

## Results

Three replicas on 3 cores that ran other tests too, each sending at 5 Mbit/s through a queue of 0.5 s. The bundle's size differs between runs. Bytes sent include the graph, the report and TLS.

| Case | Release 0.10.0, one run | Now |
|---|---|---|
| 8 downloads (`simultaneous_downloads_fail.py`) | 5 failed; 242 MB for a bundle of 4.7 MB, 6.4 times the eight bundles | None failed in 6 of 6 runs; 45 to 55 MB for 4.3 to 5.3 MB, 1.3 times |
| Its control, without probes | Not repeated | 53 MB for 5.1 MB, also 1.3 times |
| 20 downloads, with the leader killed halfway | Not run | None failed in one run of 98 s; 146 MB for 5.7 MB, 1.3 times. One election, after the kill, and no traceback |
| 60 clients that stop reading (`downloads_copy_bundle_without_limit.py`) | 552 MB of temporary files, 60 copies | 10 MB, one copy |

Later, `twenty_downloads_with_killed_leader.py` ran 20 downloads at 10 Mbit/s during a search. None failed; they took 1.08 times their bytes, 1.5 times the links' time and one bundle of temporary space.
Only the kill caused an election, no site was recorded as offline, and writes were as fast as before 0.5 s after the last download.
The checker's profile `mixed`, seed 1202, passed with four full replica disks while 20 more clients kept downloading on loopback. It imitates a full disk by a file size limit.

With `--first-search`, six further sites answered a new plan during the 20 downloads, at 20 Mbit/s and with bundles of 6.0 and 6.4 MB. The replica was killed during a derivation. Each row is one run.

| Killed | Failed | Bytes | Time of the links | Temporary bundles | Elections | Offline records | Recovery |
|---|---|---|---|---|---|---|---|
| The leader | 0 | 1.13 | 1.40 | 1 | 1 | 0 | 0.6 s |
| A follower | 0 | 1.07 | 1.27 | 1 | 0 | 0 | 1.6 s |

The server's and the client's changes were measured only together. Not measured: a first search beside a bundle of full size, and a volume that really fills. The tests simulate the last.

**The report follows the bundle.** Its dossiers are rendered from the stored explanations, which also end the bundle. So the whole rendering starts when the bundle is complete. That is from the code; it was not profiled or changed.
