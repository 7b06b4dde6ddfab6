# The promise checker

## Problem

Each package tested its own faults with its own idea of correct. Nothing compared what one analyst read with what
another had been told, or what a site sent with what it had been charged, across crashes. The checker was written
without editing the product, from its promises and wire formats.

## Where to record

| Option | Verdict |
|---|---|
| A TLS proxy in front of the replicas | Not built. A follower's redirect names the leader's real URL, so traffic would bypass it, and it cannot see what a site tried to send to a dead replica. |
| A wrapper around `Connection` | Not built. It sees one result after all retries, and so hides the failed reads that P5 is about. |
| A patch of `httpx.HTTPTransport` in the site's process, and the checker's own client for analysts | Chosen. Every attempt is on disk before it is sent, and every response before the site acts on it. "Charge confirmed before release" then compares two times from one clock. |

The patch has a cost. When the product began to stream responses, the recorder had already consumed the stream, every
site crashed at its first request, and a whole campaign waited out a 300 s start timeout. The recorder now returns a new
stream, and a history without a used site's answers is itself a violation.

## What "a running replica" means

A health probe would excuse a replica that hangs. The injector's log does not exist when faults come from outside. So each
replica's process writes a heartbeat every 0.1 s. A failed read counts when it lies inside unbroken heartbeats of a process
that has already responded once, and that replica has served a graph (or one is sealed) since it last lost its disk.
Excused reads are counted beside the served ones: of 250,000 in the first pass's `mixed` runs, 45,000 met a stopped replica and 92,000
one without a graph yet, which includes every read before the first publication.

## Wrong guesses about coverage

- **Thirty seconds of faults would cover reads of a published graph.** The first search published after 35 s, and 19
  reads were served. Faults now continue for 25 s after the first graph: about 575 served reads a run.
- **More faults test more.** At one a second on a busy machine, the first search took 69 and 88 s and little else
  happened. A third of the seeds keep that rate, and the others have gaps of 1.6 and 2.5 s.
- **Retries would exercise P8 by themselves.** The coordinator never asks again for an answer that it has stored, so a
  wiped site is not asked. A site now crashes between recording a submission and sending it, and may return wiped.
- **Any study asks row-level queries.** Seed 0 went from about 100 to 0 when the search became thriftier, and the checks of
  tables passed on nothing. Two planted triangles with a weak edge brought back 19 tables, and the test asserts
  that there are some. The triangle of continuous variables caused no regression in that run. The first pass
  predates the triangles, and had about 16 row-level answers a run.
- **A fixture is recorded once.** Each pytest-xdist worker records its own, so the run and the planted violations are one test.

## Does it catch anything?

Besides 32 edits of a real history, six bugs were planted in two copies of the product:

| Bugs | Runs | Reported |
|---|---|---|
| Reads skip the quorum barrier; the quorum of sites is never checked | 2 | P1, P2 and P5 in both |
| Fresh noise for each computation; no comparison with the charged answer; no count gate; no budget limit | 1 | P3, P4, P5, P6 and P8 |

## P7 needs a threshold

Some false edges occur by chance, so "no false edge" cannot be the rule. The limit, an effect credibly above 0.02, was
fixed before any run. It flagged 4 of 197 runs in the first pass, and was not moved. The planted variables, which pooling would link,
never gained such an edge. In each of the three flagged studies that the reference reproduced, a true edge next to the false one is missing:

| Seed | False edge | Missed edge | Of 18 settings, with shifts | Without shifts |
|---|---|---|---|---|
| 55 | `category_02` - `condition_09` | `condition_09` - `lab_04` | 18 | 0 |
| 63 | `lab_09` - `stage_04` | `lab_07` - `stage_04` | 3 | 0 |
| 154 | `age` - `condition_05` | `condition_05` - `lab_08` | 6 | 0 |
| 62 | `condition_05` - `lab_08` | `category_04` - `condition_05` | 0 (it needs another roster) | 0 |

The settings are three values each of `alpha` and `min_effect`, with and without the site that has a tight budget. The product was commit
0e0131e and the study that of commit 1f8f216. So shifts did not create a dependence; they appear to have cost the power to keep a true edge.

## Other findings

- The local cluster took ports from 20000 to 32000 as "below the ephemeral range". On hosts whose range is 16384 to 32767,
  4 of 275 clusters failed to start.
- Failover was first timed until the analyst saw the result, which added the analyst's own 2.5 s timeout on a paused leader
  (worst 3.8 s). It is now timed by the publication's own timestamp. After a pause the times cluster at 1.2, 2.2 and 3.2 s.
  The likely cause of the last is the sites' 2 s response timeout, when the search needs a new answer; that was not confirmed.

## First pass: commit 0e0131e

P1 to P6 and P8 held in every run, and P7 failed in `mixed` seeds 55, 62, 63 and 154, with effects of 0.02 to 0.07. The
study had 17 or more variables and no planted triangles. Four runs did not start, because a port was taken.

| Profile | Runs | Concurrent runs on 8 cores | Faults | Graphs | Median time to publish | Worst |
|---|---|---|---|---|---|---|
| `none` | 25 | 1 | 0 | 552 | 1.0 s | 3.2 s |
| `none` | 24 | 4 | 0 | 414 | 12.2 s | 31.9 s |
| `site_failures` | 25 | 4 | 183 | 375 | 6.8 s | 24.8 s |
| `mixed` | 197 | 4 | 5,837 | 2,554 | 16.5 s | 85.0 s |

- In the `mixed` runs, 182 searches changed their roster and 139 paused. The checker compared 5.4 million reads of tests and
  3,660 repeated answers; 113,396 reads of the latest graph were served, and 31 of 44,441 edges were false.
- With one run on 8 cores, an interrupted search was published a median of 0.3 s after a leader kill (worst 1.4 s) and 1.2 s
  after a pause (worst 3.3 s; 8 of 50 over 3 s).
- The run on separate machines had 25 variables and lasted 7 minutes. Besides the faults of the second pass, it killed the
  leader 3 times within a second, and really replaced two machines. It had no violation in 159 graphs (15 searches changed
  their roster, 1 paused), 474,296 reads of tests and 6,735 reads of the latest graph (173 labelled). Its first search, before
  any fault, took 24.5 s.

## Second pass: commit 594f25e

The check was repeated after the last changes to the search, with the same limits and the study that has the planted triangles.
All 200 `mixed` runs started.
Commit 99a00ca, which keeps a local cluster's traffic away from a proxy, came later and was not part of it.

P1 to P6 and P8 held in all 326 runs, and P7 failed in `mixed` seeds 161 and 198.

| Profile | Runs | Concurrent runs on 8 cores | Faults | Graphs | Median time to publish | Worst |
|---|---|---|---|---|---|---|
| `none` | 25 | 1 | 0 | 397 | 2.8 s | 5.5 s |
| `none` | 25 | 4 | 0 | 319 | 15.7 s | 25.9 s |
| `site_failures` | 25 | 4 | 242 | 247 | 20.0 s | 39.9 s |
| `mixed` | 200 | 4 | 7,552 | 1,459 | 31.5 s | 98.8 s |

An interrupted search was published a median of 0.7 s after a leader kill (worst 2.5 s) and 2.1 s after a pause (worst 4.1 s;
9 of 50 over 3 s). The run on separate machines put the 40 sites on 10 machines, replaced none, and saw no search pause.

Seeds 0 to 199 were used again, to revisit the failures. Those four seeds guided a fix ([second-site.md](second-site.md)), so
they are no independent evidence for it. They now pass, and the reference on the first pass's exact four studies has their false
edge in 0 of 18 settings each (seed 62 had 0 before, too). Two other seeds failed P7, and 2 of 200
against 4 of 197 is too few to show a lower rate.

Both new failures reproduce in the reference with the run's roster, so faults only chose the roster. A true edge is cancelled
in the records themselves. These are its partial correlations at each site that holds it, without privacy noise:

| Seed | Missed edge | Given | With shifts | Without shifts |
|---|---|---|---|---|
| 161 | `lab_06` - `lab_10` | `age` (which removed it) | -0.008 | -0.179 |
| | | The other parents of `lab_06` | -0.114 | -0.277 |
| 198 | `lab_02` - `lab_04` | `condition_07`, `sex`, `stage_03` (which removed it) | 0.026, 0.002, -0.008 | -0.059, -0.050, -0.058 |
| | | The other parents of `lab_04` | -0.067, -0.177, -0.139 | -0.274, -0.263, -0.270 |

Of 9 settings of `alpha` and `min_effect`, 8 (seed 161) and 6 (seed 198) have the false edge with shifts, and none without.
In seed 198 at default thresholds, the removal is marked `site_specific`, so the leave-one-site-out rule still had a part.
The shifts redraw each effect at each site, and so undo the simulator's minimum partial correlation. The edge stays clear
given the other parents, so a test given the parents could restore it. `restore_weak_pairs` makes such a test, but restores only
effects below 0.012. Raising that limit was not tried.

Searches were slower than in the first pass: a median of 2.8 s against 1.0 s without faults, and 0.7 s against 0.3 s after a
leader kill. The study has 6 more variables, and a `mixed` run now has about 150 row-level answers instead of 16. The two
changes, to the study and to the product, were not measured apart.

## Full disks, added cohorts, clones and replacement

The documents promised all four, and no run had them. They come from a second random stream on top of the earlier faults,
so those are as frequent as before.

| How to fill a disk | Verdict |
|---|---|
| Patch the product's write functions | Not built. The unit tests do that, and it misses any write that the patch does not know. |
| A small tmpfs for each node | Not built. It needs root or user namespaces. The run on separate machines fills a real file system instead. |
| `RLIMIT_FSIZE` of 0, set from outside | Chosen. Every write fails, with EFBIG instead of ENOSPC. It also stopped the recorder, which now writes through a pipe to a process outside the node. |

P4 had summed all of a site's charges, which is wrong for added cohorts. Using the ledger's own snapshot indices would trust
the code under test. The checker knows from the exports which cohorts share patients, sums by patient, and compares the total that
each entry states in both directions. `fedcausal reference` reads one cohort for each site, so P6 composes several references' answers.

Six bugs were planted in copies of the product, three at a time, with 6 runs for each copy. For the second copy, the new faults
were three times as frequent.

| Bug | Runs that reported it | As |
|---|---|---|
| A replacement adds the new replica and keeps the old | 3, and in a fourth it was never confirmed | P1, P5 |
| No compare-and-swap on the ledger's head | 2 | P4: a fork, a second charge, a lost entry |
| A refreshed snapshot is charged in parallel | 3 | P4: the stated total is too low |
| The roster takes only a site's first cohort | At least 3 | P2 |
| A site ignores a failed write of its ledger | 3 | P4 |
| A replica ignores a failed write of its log | 1, presumably | P2 and P5, not the rule about a majority of full disks |

The first copy also had the last three bugs, and none of them was reported. For the roster, that was a fault of the checker: it took an
offer without a confirmation to be able to take effect at any later time. Every site's first attempt meets a follower, so the first
offer stayed valid for ever. The edited history had not shown this, because the edit removed the failed attempts. Only a request without any
response now stays open, for 30 s. The rule about a majority of full disks has been triggered by an edited history only.

## When does a search continue?

The time to publication includes the rest of the search. A thread for each replica now polls the search's status every 50 ms.

| Sign of progress | Verdict |
|---|---|
| A new leader, or a changed phase | Rejected. The phase changes before any work is done. |
| More tests than before the fault | Rejected. The next leader commits the lost leader's last report, which looks like progress. |
| More tests than in the first quorum read after the fault, a new roster, or the graph | Chosen. It is an upper bound, since progress is reported every 0.25 s and that read may already hold some. |

Two rounds were added in which a site has new records, so that the search cannot continue until the site has found the next leader.
They confirmed the suspect of the first pass. After a pause, both trials took 3.2 s while a site waited for its 2 s response timeout
(commit f39547f, on a busy machine). Once sites were told of elections, the median was 1.6 s and the worst of 16 was 2.2 s (commit c4e42d7).

## A pause on separate machines

Stopping sites pauses nothing, because a site that has answered may go offline. Now 30 sites add a cohort and crash as they send its
first answer. The next search pauses until they are restarted.

## Rehearsal: commit c4e42d7

Seeds 4000 to 4095 had no violation in 96 `mixed` runs, 64 other runs and one run on 48 machines. There, a search continued 1.3 and 3.3 s
after a leader kill, and 2.3 and 2.4 s after a pause. In the slow case the next leader served reads after 1.0 s, and then loaded
answers for 1.7 s.

The first partition of that run also cut the analysts off from two replicas, for less than a read's timeout. That was a mistake in
the plan: a read that cannot reach a replica says nothing about it. The partition now lasts 12 s instead of 8, and spares the analysts.

## A replica that boots on a full disk: commit d0de9ab

Of 120 more `mixed` runs, seeds 4200 and 4206 violated P5. In both, the disk filled in the second between a replica's start and
its first write, after its log had been corrupted or deleted, and the process exited. Nobody had planned that case; overlapping faults
produced it. The rule was kept and the product fixed ([boot-gate.md](boot-gate.md)).

## Third pass: commit 5479b1a

Seeds 5000 to 5199 had not been used for any tuning. None of the 301 runs had a violation or a false edge. The median and worst times to
publish were 1.8 and 4.2 s without faults on an idle machine, and 19.8 and 82.2 s in the `mixed` runs. A search continued within 1.9 s in all
150 trials on one machine, and within 1.8 s in 4 on separate machines. A replica was replaced in 152 of the 200 `mixed` runs; the others never had a healthy cluster after the drawn
time, or already had a corrupt disk.

The consensus simulator did fail: 11 of 100,000 schedules from seed 5000000 never converged, where commits c4e42d7 and d0de9ab had 0 of
100,000 each. All 11 pass without fb6dde8, which starts an election early after refusing a candidate. In the two that were traced, no
replica was a voter, so all five had to grant. Two candidates drew the same ballot, and each refusal started the next early election.
No run with real processes showed it: they draw one of 1,000 ballots a round, and half of the schedules have only one.
Commit 029470f elects early only if the refused request deposed a leader, and those 100,000 schedules pass on it.

## Fourth pass: commit 029470f

The whole check was repeated after that fix, on unused seeds from 6000. Nothing was violated; the figures are in
[guarantees.md](../docs/guarantees.md).

One of the four failovers on separate machines took 3.35 s. The leader was paused 0.5 s after a submission. The next one led at 1.4 s and was
loading 40 sites' answers by 1.9 s. It then ran the whole search, which it published at 3.0 s. Standby cannot help a search
that has no roster yet. The definition of continuing was not changed
after the fact. Over the three runs on separate machines, 2 of 12 failovers were over 3 s, both by about 0.3 s.

Afterwards the audit changed twice: it picks the bundle's graph from the statuses, and it also reads the latest graph. On a starved machine the
readers could stop before any graph appeared, which left the test with nothing to edit.

## Results before the third pass

Commit 029470f, on AMD EPYC virtual machines whose speed can differ by a factor of 2.
**P1 to P8 held in all 301 runs.** P7 is statistical, and a [far larger study](../docs/search.md) without faults found one violation.
One of 154 failovers missed its target of 3 s. The [consensus simulator](../docs/replication.md#verification) found no violation in 200,000
schedules (`--first-seed` 5000000 and 6000000).

### One machine for each run

Each run has 7 sites, 400,000 records and 23 or more variables. The time to publish is that of the first search,
from submission until an analyst sees it published. Faults continue for at most 80 s.

| Profile | Seeds | Concurrent runs on 8 cores | Faults | Graphs | Median time to publish | Worst |
|---|---|---|---|---|---|---|
| `none` | 6000 to 6024 | 1 | 0 | 545 | 2.0 s | 5.5 s |
| `none` | 6000 to 6024 | 3 | 0 | 449 | 4.4 s | 11.3 s |
| `site_failures` | 6000 to 6024 | 3 | 226 | 427 | 13.2 s | 33.7 s |
| `mixed` | 6000 to 6199 | 2 to 3 | 8,047 | 2,137 | 19.4 s | 84.7 s |

| In the `mixed` runs | |
|---|---|
| Searches that changed their roster; that paused | 841; 169. All finished |
| Full disks on replicas; on sites | 525; 371. The site stopped in 184 cases |
| Clones; replicas replaced through the log; graphs with an added cohort | 318; 159; 1,108 |
| Reads of tests compared; repeated answers compared | 15.9 million; 75,908 |
| Reads of the latest graph on a running replica that had one | 101,405 served (4,343 labelled), 0 failed |
| False edges | 0 of 49,799 |

### Losing the leader

The `failover` profile, with seeds 6000 to 6024 and one run on 8 cores. A search *continues* when an analyst first reads a
new roster, the graph, or more tests than the lost leader had reached. The target for that is 3 s. Times are from the fault.

| Leader | The search needs a site's first pass | Trials | Continues: median | Worst | Is published: median | Worst |
|---|---|---|---|---|---|---|
| Killed | No | 50 | 0.3 s | 0.6 s | 0.3 s | 0.7 s |
| Killed | Yes | 25 | 0.4 s | 0.8 s | 1.1 s | 2.4 s |
| Paused | No | 50 | 1.2 s | 1.7 s | 1.3 s | 1.9 s |
| Paused | Yes | 25 | 1.6 s | 1.9 s | 2.1 s | 3.0 s |

### Separate machines

One run of 9 minutes (`prepare --seed 7004`): 5 replicas on 2 cores each, 40 sites on one machine of 1 core each, 2 million records,
31 variables, 20 readers, and 80 ms round trips between all machines.

| Faults | |
|---|---|
| Partitions | A minority of replicas cut off; one-way; no majority; 10 sites cut off. Analysts reached every replica throughout |
| Pauses and kills | The leader, twice each; a replica and all sites paused; 30 sites crashing as they answered for an added cohort |
| Power loss | Single machines, all replicas, all sites |
| Full file system | The leader's, and a site's |
| Clone | One site, on another machine |
| Machines destroyed and replaced | A replica, through the log; a replica and a site, each restarted under its name with an empty disk |

| Result | |
|---|---|
| Violations | 0 |
| Graphs published, each equal to the reference | 119 |
| Searches that changed their roster; that paused | 12; 3 |
| False edges | 0 of 4,677 |
| Reads of tests compared | 2.2 million |
| Reads of the latest graph on a running replica that had one | 5,974 served (180 labelled), 0 failed |
| Time to publish the first search, during a power loss at one site | 16.7 s |
| The search continues after a leader kill; after a pause | 1.2 and 1.5 s; 1.6 and **3.3 s** |

In the slow case the next leader served the search after 1.5 s. The search had only just been submitted, and reported no test
until it was published.

## Third pass: faults that leave a node running

Consensus had held under kills, pauses and partitions, and an outside harness still lost data with wipes, restores, slow disks and clocks.
The promises were listed again from the design and the docs, by a model that had written none of the product.

| Fault | Options | Chosen, and why |
|---|---|---|
| Slow or hung disk | A preloaded C shim; FUSE or device-mapper, which need privileges; patches in the node's process | Patches of `os.fsync` and SQLite's commits. An audit hook also blocks every open, listing and rename on a hung disk, which an fsync shim does not, so a file operation on the event loop would show. Workers' reads are not blocked |
| Slow link | `tc`, which needs privileges; a proxy in front of each replica; a relay behind `socket.connect` | The relay. A proxy in front cannot tell who dialled, and peer streams are one-way, so it would slow only what a replica receives |
| Clock | libfaketime, which would also move the recorder's clock; a patch of `time.time` | The patch. OpenSSL keeps the true time; certificates are valid from 1970 |
| Compaction, chunked uploads | Runs of over 5 minutes with 300 variables; smaller limits in the node | Smaller limits. A count showed that no upload had used chunks |
| Restore | Excuse everything after a restore; two histories | Two histories. In the second, analysts' requests since the backup become requests without a response, so every existing check applies unchanged. Ledgers, answers and withdrawals are checked over the whole history |
| Mixed releases | Excuse the earlier release's graphs; run its own `reference` | Its own, for the last three. A summary that is flagged `other_release` is compared by its record |

A clock jump makes `submitted_at` useless as an order. It is now used only if it lies between the first attempt and the first response.

Writes are probed at a fixed rate, without waiting for earlier ones. One client that waits would measure its own timeout on the slow replica.

| Finding | Outcome |
|---|---|
| A leader on a link of 8 or 16 kB/s stopped writes for up to 11.6 s. The first 19 `slow_parts` runs had passed; a gap of 4.3 s prompted runs of link faults alone | [Fixed](slow-replicas.md#a-congested-control-stream) |
| The checker itself blocked on `site withdraw`, which now waits for a quorum, while it held a replica down | The command runs in a thread |
| Scheduled searches seemed to use old snapshots | The checker's error: they have no request, so it took their submission to be last. Listings now bound it |
| P9's redraw, on the earlier method: 4 of 59 runs reversed a claim, one of them a mark | It shows that the check detects real reversals |
| After five wipes, no search was sealed for the 90 s that the run waited. The logs cannot tell a lost `RepairReply` from a segment that died during the copy | Both are fixed: the request is repeated, and the copy ends when a segment dies. 61 later `disk_wipes` runs had no stall |
| A replica that was catching up served a graph with other `edges` and `separated` (P2, `impaired` 10049). By the code, it took a site whose offer it could not fetch to withhold evidence | The read now fails instead, and offers are fetched before a snapshot is installed |
| Three `nightly` runs excluded the growing site as `snapshot_changed`: a search outlived two releases of its pool, or a fast clock released each addition | The graphs say so, and the site had dropped the pool. The check now accepts that cause, for that search only |
| A `restore` run was audited while a withdrawal and a spent budget rightly paused a search | The checker's error: it now cancels that search, as it does for a spent budget alone |
| A replica served the first graph, was killed 2.5 s later with a slow disk, and restarted without a quorum: 503 for 5 s (P5, `impaired` 10034) | [Fixed](slow-replicas.md#the-first-graph-and-a-slow-disk) |
| At 1 Mbit/s, three capped replicas were not named. Writes never paused for over 0.9 s | [Fixed](slow-replicas.md#a-link-that-nothing-fills) |
| P9, at 429dc52: 31 of 200 runs. At 992d1b5, where row-level removals need more power: 23 | A separation could be published with 50% support. Above 80%, a replay leaves 9 of the 23, and the listed pairs grow from 566 to 588. The same defect failed `tests/checker` in 7 of 54 repeats, and in 5 of 52 at fd1539d, which accepts exactly 80% |

The first campaign of 200 runs, at 429dc52, had the P2 and four P5 reports above, and P7 in 4 runs, with false effects of 0.02, 0.03 and 0.13.
The second used the same seeds. An outside harness's 10 promise-checking invocations passed at both commits, except that one
first ended in a `SyntaxError` while `site snapshot` imported an intact source file. [The cause](closed-sockets.md) was found later.
Profiles share seeds, so 200 runs are 60 studies, and a statistical violation recurs in several profiles.

### Changed fault tests

Every existing test of `tests/replication`, `tests/coordinator` and `tests/site` that changed since 5bd2c7f was compared with its earlier form.

| Test | As strict? |
|---|---|
| A leader with a full disk now expects `UnknownOutcomeError`, not `NotLeaderError` | Yes for the new contract, in which followers can store what the leader cannot. It checks order, and that a surviving entry has its segment |
| Random schedules and the model check | Stricter in archived segments and full restarts. Where four of five may resume, they allow one old disk instead of two. That is a narrower guarantee, stated in docs/replication.md, and half of the schedules keep the old model |
| Restore without a quorum | Stricter |
| `test_no_change_resets_the_budget_or_shares_noise` | No: it had dropped the count, because two draws can be equal by chance. It now also compares the counts' noise keys |

## Fourth listing of the promises

A reader who had written none of these features listed the promises of the design and the docs again, and asked which of them no run could break.

| Promise | Why no run could break it | Now |
|---|---|---|
| Evidence of published graphs outlives packing and expiry | A leader first packs after 60 s and a day's disuse, and expires after 30 days | `combined` packs after 2 s and expires after 12 s. Its analysts read only published rosters, so the rules for lost tests apply unchanged |
| A stored-only search uses the official cohorts and waits for no site | Never submitted | A third submitter, and two rules |
| No query uses a planned refresh's budget | Only the lifetime budget was checked | Checked at every ledger entry, in every profile |
| Only a spent quota skips a test | The reference skips whatever the graph lists, so any skip passed P6 | Some cohort of the roster must lack the cost of one regression, or its site must have refused |
| A baseline is an earlier official graph | The reference repeats whatever baseline the graph states | Its edges and marks must equal one. P9's redraw has no baseline |
| A search pauses only below its quorum | Only publishing below it was checked | Checked where the sites that remain are a quorum under the least favourable counts |
| Pools and merges survive every fault | `nightly` has no clones, full or corrupt disks, or replica losses, and never reaches a merge | `combined` adds two nights at each fault, and merges after 24 |
| A revoked token is refused | Never tried | A token is revoked every second, and tried on every replica |
| A leader that is cut off serves nothing stale | Partitions existed only on separate machines | The relay holds traffic between replicas, while sites and analysts get through |
| A rolling upgrade from 0.2.0 pauses searches | The pause depends on the state format, which had not changed | The format is 3. Four commands tested "is upgraded" to mean "not format 1", and would have diverged from a 0.2.0 replica |

Still without a run: forced removal, archives, dictionary changes, checkpoints and a dishonest coordinator. [The results](fault-campaign-of-0.3.0.md) have their own page.

### Second reading of the checker's corrections

| Correction | As strict? |
|---|---|
| A scheduled search's submission is bounded by listings | Yes. A listing is a quorum read, so the bound is sound, and it is the tightest that the history gives |
| A dropped pool excuses `snapshot_changed` | No. Any pool that the site dropped during the search excused it, and every release drops one. So a site that refused the previous release would have passed. The pool must now be one that the search could use, and a planted violation shows it |
| A search paused by a withdrawal and a spent budget is cancelled | It trusted the product's own claim that the quorum was lost, as the rule for a spent budget always had. The new rule for pauses checks that claim |

## The object store

The profile `object_store` has its own two checks, of bundles and of recovery. The other promises need the analysts' load, and know only one change of the cluster's history in a run.

Its first form passed seeds 2302 and 2311 to 2314, and then missed both planted faults: a product that deletes every listed object that an old disk's state lacks, as 0.10.0 did, and the deletion of all objects.

| Cause | Change |
|---|---|
| It went on 5 s after the first upload, when replicas still had most segments on disk | It waits until no disk has an earlier graph's document or explanations |
| The store failed almost throughout the rollback, so the old disks could delete nothing | The store then works for three intervals of the collection |

With both changes, the deleted objects are reported under P2 and P5, and so is the faulty product. Seed 2330 passes. The earlier five passes are weaker evidence than a run of the present form.

## The stricter oracle of plans on 0.10.0, and with populations

These are seeds 301 to 320 of `held_out` in `checker.plan_histories`. Each cell has the histories' total, and then that of the new plans.

| Code | True `adjacent` edges | False `adjacent` edges | Clear edges `separated` | Wrong marks | Verdict |
|---|---|---|---|---|---|
| 70a06242, without populations | 7,497; 7,673 | **89**; 6 | 15; 16 | 5; 7 | Fails: 83 more false edges, with an error of 15.5 |
| 327d74a7, where every third seed is a population | 6,961; 7,381 | 2; 1 | 15; 15 | 8; 8 | Passes. The lowest history has 87% of the confirmed edges |
