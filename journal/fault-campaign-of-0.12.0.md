# Fault campaign of 0.12.0

An independent test by a model that wrote none of the product. Unless a row says otherwise, it ran a clone of 0e430047, as separate processes on one machine.
The later changes to the fits of tied follow-up times are not in that commit.

**Load.** Up to seven runs at a time got 5 to 11 cores, while CI and other jobs used the rest of 32. The load average was 78 to 187 for nearly all of the time.
Runs 41001 to 41011 also started without a bytecode cache, so each new process compiled the package, and a replica could take 20 s to start. Four of the five reports below come from the first seven runs.

## The checker's runs

Each of the seeds 41001 to 41040 ran once, in all 23 profiles. The verdicts count 1,089 faults and steward's actions, 725 graphs, 12 finished fits, 331,777 requests and 2.5 million reads of tests.
No run lost a confirmed write, exceeded a budget, disclosed a record, differed from its reference or had a claim that other noise reversed. Two runs stopped before their check.

| Profile | Passed | Report |
|---|---|---|
| `none` | 41023 | |
| `mixed` | 41004, 41027, 41040 | |
| `impaired` | 41013, 41033 | |
| `combined` | 41010, 41030 | |
| `site_failures` | 41022 | |
| `site_deaths` | 41011, 41034 | |
| `failover` | 41021 | |
| `slow_parts` | 41019 | |
| `clock_jumps` | 41020 | |
| `disk_wipes` | 41016, 41037 | |
| `restore` | 41028 | 41005 |
| `rollbacks` | 41009, 41032 | |
| `forced_removal` | 41015, 41035 | |
| `minority_override` | 41014, 41038 | |
| `archive` | 41012, 41036 | |
| `nightly` | 41018 | |
| `lost_additions` | 41017 | |
| `new_year` | 41008, 41031 | |
| `object_store` | 41002 | 41001 |
| `shared_allowance` | 41029 | 41006 |
| `upgrade` | 41003 from 0.10.0, 41025 from 0.11.0 | |
| `upgrade_early_sites` | 41026 from 0.10.0 | 41007 from 0.11.0 |
| `upgrade_late_sites` | 41039 from 2de7159d | 41024 from 0.11.0 |

| Run | Report | Cause |
|---|---|---|
| `object_store` 41001 | P5: a replica still called the store unavailable 77 s after a fault of 5 s | **The product**, and [fixed](bugs/slow-scan-prolongs-store-outage.md) in 91ad9577. Every bundle was intact |
| `upgrade_early_sites` 41007 | P5: three reads of the latest graph, at two replicas, took over 10 s | Probably the overload. They started within one second, 20 s after the upgrade and during no fault. The leader's other requests then took 4 to 8 s, also the sites' polls, and the next reads succeeded. The history has no CPU times, so that is not proved |
| `shared_allowance` 41006 | P4: fits were charged above a price of 0. No fit was admitted | The checker, under overload. All 25 submissions failed, 24 at the client's timeout of 2.5 s. Four were committed after the clients' last listing, and the checker takes 0 as the price of a fit that no client has read. The ten listed charges equal a requested share's price, or its first round's 6%. The run says nothing about the allowance. The check is unchanged |
| `restore` 41005 | The cluster was not healthy within 90 s, before the first fault | The overload. 118 of 160 health requests exceeded the checker's 0.5 s, and it needs all five in one pass. Two leaders resigned for slow links, with round trips of up to 0.8 s on the loopback interface. The run has no verdict |
| `upgrade_late_sites` 41024 | No first graph | The profile needs sites with the same answer version, and 0.10.0 and 0.11.0 have version 4. The search paused with `other_release`, as documented. Run 41039 therefore used a commit of this release's development |

`failover` 41021 also missed the target of 3 s after two of its three pauses of the leader, with 3.6 s and 17.4 s to the publication. That is no promise, and the load was 175.

### The find on unchanged programs

With three replicas and SeaweedFS, a follower got 15 pauses of 1.1 s, 3 ms apart, so that one interrupts its scan of the disk. Then one read of an object failed at a proxy.

| Code | Pauses | Healthy again after |
|---|---|---|
| 0e430047, two runs | Yes | Over 45 s, when the script stopped |
| 0e430047 | No | 0.9 s |
| With the fix | Yes | 1.6 s |

A further run of `object_store`, with seed 41042 and the fix, had no violation.

## Two studies, with a second checker

`tests/cases/core/release_campaign.py` shares no code with `checker/`. It runs 3 replicas and 5 sites, with two studies and a population in each. Four clients search, and six read, decide tests and create identities.
Afterwards it reads every confirmed write from every replica, verifies eight bundles and compares the audit trail with the confirmed identities. Its checks report six planted violations: a lost identity, test, charge and fit, and a changed test and graph.

| Seed | Faults | Requests | Searches | Fits | Result |
|---|---|---|---|---|---|
| 41103 | 8 kills, pauses and partitions | 3,441 | 52 | 5 | No violation. Four graphs of the default study equal `reference` byte for byte |
| 41107 | 19, also an empty disk, and twice all replicas | 6,305 | 73 | 5 | The same |
| 41104 | Upgrade from 0.10.0, with two sites paused | 3,273 | 26 | 3 | No violation after two corrections of the checker |
| 41105 | Upgrade from 0.10.0, the leader first | 3,650 | 29 | 3 | No violation |
| 41108 | As 41104 | 3,845 | 29 | 3 | No violation |

Each upgrade started with a running fit in both studies, and both finished. Every search was published, no query was charged twice, and the earlier graphs and tests read as before.
`verify` exited with 7 for the graphs of 0.10.0, and for 11 of the 12 new ones, as [documented](../docs/formats.md#upgrades) for an earlier plan or fit.

The checker's errors in 41104: it expected other words in the documented refusal of new tests on an earlier roster, and it counted the charges for a site's size and schedule as further cohorts. The same history passes without them.
Seeds 41101 and 41102 ran to their end, but the script failed to write their histories, so they have no verdict.

## Promises and their checks

The [table of 0.10.0](fault-campaign-of-0.10.0.md#promises-and-their-checks) still lists the brief's five promises and P1 to P12 with their modules. These have been added since, or were checked again:

| Promise | Check under faults |
|---|---|
| Every published bundle survives the object store's faults (P2) | `object_store` |
| Studies share one allowance for fits (P4) | `shared_allowance` |
| A test, graph, identity, ledger entry or fit that was confirmed is in every later read (P1, P2, P4) | The second checker |
| A graph has a quorum, names every absent site and belongs to its study; every running replica serves the last one (P2, P5) | The second checker |
| A write is in the audit trail | The second checker, for identities |
| A rolling upgrade loses nothing, and charges no answer again | Both |

This campaign had no power loss, no separate machines and no run of `checker.serving`. Only ordinary tests cover dictionary changes, retractions, lost checkpoints, a dishonest coordinator, single sign-on, webhooks, compute machines and the web app.

## Review of changed tests

| Change | Verdict |
|---|---|
| The audit handover's tests (93035013) | Less strict. The assertions are equal, but the fixture replaces `_list_reachable_peers`. If that function returns no peer, so that no handover ever happens, two of the earlier tests fail, and none of the changed ones or of the other audit tests. `test_handover_selects_the_reachable_peers` now fails then. The retries are sound, since the test of a removal still allows one attempt |
| Seeded secrets in the OMOP walkthrough (2de7159d) | As strict: every assertion and limit is unchanged. It now checks one draw of the noise, and adds `--secret` to the page's `site enrol`. Other tests enrol without that option |

## Leads without time

- A submission of a fit waits for `fit_lock` and is committed even if its client has gone. In 41006, four spent the allowance seconds after their timeouts. A timeout promises no outcome, but a client that then asks another question pays for both.
- `run_listing` also multiplies a wall time by 100. Its limit of 5 minutes is the documented one.
- The audit tests do not seem to cover the handover at SIGTERM (`hand_over_trail`).
