# Fault campaign of 0.9.0

An independent test of the default rule for failed sites, cached reads, stored explanations, studies, populations and the audit trail, by a model that wrote none of them.
No graph differed from its reference, and no budget or concealment was broken. It found two faults in a cluster whose replicas are upgraded before its sites.

## Separate machines

The question, written beforehand: on one machine a killed process keeps its page cache, partitions are imitated, and 40 sites share the leader's cores. With real power losses and partitions,
40 ms and 100 Mbit/s, does the default rule for failed sites drop a live site, charge anyone twice or give a graph that differs from its reference? Does a replica serve a cached statistic
after its steward has withheld it, and does a power loss erase audit entries that are older than their window? And how long does an epoch's first search of 40 sites take, with and without three site deaths and the leader's power loss?

The code of 5d510709 ran for under 15 minutes on eight machines: three replicas with 8 cores each, and 24 cores for the sites. Three machines had about 13 sites each, which shared that machine's 100 Mbit/s to a replica.
Traffic passed through tunnels that use the machines' cores, and speeds can differ twofold between machines. Each figure is one observation.

### An epoch's first search

The study is `benchmarks.clinical.development_generator` with seed 305: 40 sites, 300 variables and 20 million rows. Each run had a new cluster, whose replicas had compiled their kernels.
The leader was stopped 2 s into its second derivation, then cut off, and then lost power. So did the machine of the second dead site.

| Run | Seconds | Summaries | Planning | Site answers | Search | Reference and `verify` |
|---|---|---|---|---|---|---|
| Deaths at 0.8, 21.1 and 41.8 s; the leader at 33.1 s | 63.3 | 5.1 | 21.7 | 17.9 | 14.5 | The same bytes; passed |
| Two deaths; the leader at 37.2 s | 64.9 | 9.0 | 25.4 | 16.7 | 10.1 | The same bytes; passed |
| No death. Two sites at 1 Mbit/s, one of them of 0.8.0, which refused the plan | 70.6 | 9.4 | 25.7 | 23.9 | 11.3 | Not checked |

The phases are as the last leader states them, so they omit the failover. The third run shared its cores with other work, and there was no time for an undisturbed run without faults.
The second row ran first, and missed its third death: the benchmark's plain `Connection` waited 30 s for the stopped leader. The other run's observers used only the followers.
No live site was ever marked offline, also at 1 Mbit/s. `reference` took 285 and 377 s on 7 cores, and `verify` 36 to 45 s.

### Promises

The checker's study (seed 906) and a serving run (seed 907) then shared the machines for 170 s of faults: a power loss at each replica, one at all three, one at a machine with two sites, and five partitions.

| Promise | Source | Check | Result |
|---|---|---|---|
| P1 to P12 | guarantees.md | 14,027 requests, 33 graphs and 99,222 reads of tests. Every search but the last had the default rule | Held |
| A site is excluded only after 20 s of silence, and one at 1 Mbit/s never | rosters.md | 7 exclusions in published graphs, against the sites' own requests | Held |
| After a confirmed `--no-evidence`, no replica serves a statistic | serving.md, evidence.md | 9,023 reads of 14 resources, over 12 withholdings. Archives and reports were decompressed | Held |
| Under one consent, every replica serves the same content | serving.md | Byte for byte, also explanations, effects and reports. For bundles, the members that hold results | Held |
| A user reads nothing of a study without being a member | studies.md | Both studies had the same variables and search id. One member was removed 8 times | Held |
| Without a quorum, a response is labelled and concealed | api.md | Each replica was cut off from the others for 9 s. 12 responses were labelled | Held |
| Studies share one budget, and disjoint strata are charged once | studies.md, populations.md | Four concurrent searches cost no more than 0.125 + 0.03 + 0.03. Each graph equalled its reference, and passed `verify` | Held |
| A served read has one audit entry, unless its replica crashes within 0.5 s | audit.md | 5,526 served reads. Entries were missing under 22 combinations of user, replica and path | Held, to the check's resolution: reads within 1 s of a power loss explain them all |

## One machine

These shared 3 busy cores.

| Run | Result |
|---|---|
| `site_deaths`, seeds 904 and 905 | 12 exclusions by the default rule in 16 graphs, and 7 searches that changed their roster. One report each, both errors of the checker (below) |
| Serving, seed 901 | 7,556 reads, with killed readers and 9 lost quorums. No violation, once its expectations of audit paths, prices and settings were corrected |
| `upgrade` from 0.8.0, seed 900 | No violation, once the checker could derive a plan of 0.8.0 |
| `upgrade` from 4c0182a, seed 902 | Two attempts timed out before any upgrade, while the old release compiled its kernels. The third had one report: the old leader called a site that was upgraded too early `not_approved`, not `other_release`. The check is unchanged |
| 35 downloads right after a publication, each with a kill or pause of the leader or of the client's replica within 0.6 s | 22 faults preceded the end of the download. Every bundle had its explanations, and passed `verify` |
| Two sites and a client of 0.8.0 beside replicas of 0.9.0, after the fixes | A search with all sites, a fit and `verify` passed |
| After the fixes, on 34ae5354: `site_deaths` 908, `upgrade` from 0.8.0 910, serving 909 | No violation in 54 graphs and 9,532 serving reads |

## Finds

**1. Every site of 0.8.0 refused every plan that 0.9.0 derived.** The new field `table_share` is omitted at its default, but msgspec compares a float with its default by identity, and the planner passed its own 0.0.
So the first search of a new epoch after the replicas' upgrade would have lost every site that was not upgraded yet, after each had paid for its summaries. The profile `upgrade` misses this, because the earlier release derives its only plan.
Passing the default only in `build_family_query` would leave a pickled query with another id, so `FamilyQuery` itself restores the default object.

**2. The default rule could drop a live site of 0.8.0.** Such a site polls while it computes, but not while it downloads a batch or seals additions, and it sends no heartbeats. A batch can have 8 MB, which takes 67 s at 1 Mbit/s.
This came from reading the code, and a test shows it; the plan of 300 variables was too small to cause it. A poll now states `sends_heartbeats`, and a site without it keeps the 300 s for progress.
Extending the grace period by a batch's size would not cover sealing, and would delay the detection of every dead site.

## Errors of the checker

| Report | Cause | Change |
|---|---|---|
| P6: graphs differed after an upgrade from 0.8.0 | It derived the old plan with the new method | The earlier release derives its own rounds, and computes its own graphs |
| P5: a site was excluded after 19.5 s | The new check took a request's start for its arrival, although it had waited in a partition | Silence lasts until the end of the next successful request |
| P5: a search paused although it had a quorum | It lacked the official quorum, which a new plan needs | Such a pause is judged by the official settings. This change has had no independent review |

## Not tested

The fix of `table_share` did not run on separate machines. No run had a change of epoch, a further study during an upgrade, a steward's lost directory with several studies, or compute machines.
The audit trail was compared only for served reads, and no replica lost its disk in a serving run. The serving run's studies are small, so it does not show that a reader was forked.
