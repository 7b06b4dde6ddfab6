# Fault campaign of 0.10.0

An independent test by a model that wrote none of the product.

## Separate machines

The question, written beforehand: on one machine a killed process keeps its page cache, so no local run shows whether the new batched writes of an empty replica's segments, a fit's rounds or a change of epoch survive a power loss.
With real power losses and partitions under load, does a confirmed fit vanish or cost twice, does a replica that lost power while it fetched the archive serve a wrong or missing segment, and does a site that answers from a
sample give the same bytes again, and the graph of its reference? Six small machines answer that: three replicas, two for the sites, and one for the analysts.

The code of 434b2775 ran for 215 s of load on 12 sites, 38 variables and a million rows (seed 1042). A patched copy lowered two thresholds, so that so small a study uses the new code: sites answered from a sample above 60,000 records,
and replicas divided the explanations of a graph with 10 edges. The machines lost power 16 times, twice all three replicas at once. There were three partitions, four additions and a new year with 12 refreshes.
One replica was emptied, and lost power again 3 s after its start; the record does not show whether it was fetching then.

| Recorded | Result |
|---|---|
| 27,150 requests, with 300,242 reads of tests | P1 to P12 held, with the exception below |
| 132 graphs under two plans | Each equals its reference |
| 13 fits and 248 reads of their effects | None was lost, cost more than its price or missed the truth |
| 17 bundles that were downloaded during the faults | None fails `verify` |

The checker reported two reads of the latest graph that timed out (P5). Both lie within a partition that cut that replica off from the analysts' machine too, which the history cannot state. One follower logged a traceback when the leader failed during a download.

## One machine

There were 23 runs during the development, and 51 on the last commits: 25 on 07656b68, 8 on bc88cdff, 10 on 1ec419fe and 8 on a65fcd13. The source of those four differs in the kernel list, one fix of the search and the third find below.
The 51 have the seeds 1101 to 1149 and 1170, and 1111 again after its fix. They cover 20 profiles, 1,727 faults and steward's actions, 874 graphs, 27 fits and 3.5 million reads of tests. Four runs shared eight cores.

| Runs | Report | Status |
|---|---|---|
| `rollbacks` 1111 | P5: a graph lacked an approved site | Fixed (find 3). The seed passes since |
| `minority_override` 1137 | P9: a false `adjacent` edge with full support, which other noise separates. Three sites hold the pair, with a heterogeneity of 0.92 and an effect of 0.012 | Open. The mean effect has a lower bound of 0, so the verdict comes from the test of the sites' own effects. The true path runs through an ordinal variable. Why two sites show an effect is not traced. bc88cdff gives the same |
| `site_failures` 1142 | P9: other noise separates a true `adjacent` edge | Open, and not traced. bc88cdff gives the same |
| `restore` 1133 and 1170 | P5: reads of the latest graph took over 10 s | Open. In 1133 the first reads after the restore took 6 to 10 s on all five replicas. They need concealment, and so probably waited for a worker's start. 1170 was not examined |
| `slow_parts` 1016, during the development | No status named a follower at 1 Mbit/s within 16 s. Writes continued | Open. Three clusters shared four cores, and the detectors need the other links to be faster |
| `upgrade` from 4c0182a, 1102 and 1123 | P5: an upgraded site was `not_approved` | The earlier release's label (below) |
| `upgrade` from 4c0182a, 1145 | The checker could not decode a refusal of that release | The checker's error. It now skips that reason, and the same history has no violation |
| Serving, 1190 | A concealed response had an estimate | The checker's error (below) |

No run lost a confirmed write, exceeded a budget, disclosed a record or differed from its reference. That includes the rolling upgrades from 4c0182a and from 597fe657.
`demo` ran from a clean clone, from a wheel and from a local git URL.

### Changed checks

| Check | Why it was wrong | Replacement |
|---|---|---|
| An exclusion needs a cause | A leader of 4c0182a calls a site that is upgraded during a search `not_approved`, before it compares the versions. This is the previous campaign's report | It accepts that release's exact sentence, for an upgraded site, if first seen before the last replica's upgrade |
| A concealed response has no statistic | With `estimate` in its pattern, it also forbade the effects at the sites that withhold nothing, which the manual leaves visible | It exempts those sites' own intervals. The same interval under the withholding site's name is reported |
| The planted change of a test's record | It reversed the record, and that of an untestable pair has only zeros | It flips a bit |

## Promises and their checks

| Promise | Source | Check under faults |
|---|---|---|
| A decided test is durable, and reads identically | Brief, P1 | `decided_tests`, `cluster`, `restores` |
| A graph has one roster version, and is never partial | Brief, P2 | `graphs`, `stored_only`, `archives`, `consent` |
| No record leaves a site, and no summary covers fewer than 10 | Brief, P3 | `disclosure`, with canary values and groups of 9 |
| One charge for each answer, within the budget | Brief, P4 | `budget`, `rounds` |
| A search pauses below its quorum, and the last graph stays readable | Brief, P5 | `availability`, `quorum`, `grace_periods` |
| One slow part holds up nothing else | Brief, replication.md | `slow_parts` |
| A graph equals the pooled reference | Brief, P6 | `accuracy` |
| Differences between sites are no edges | Brief, P7 | `accuracy`, with planted shifts |
| Retries and subtraction remove no noise | Brief, P8 | `disclosure`, `rounds` |
| Other noise reverses no claim | P9 | `support` |
| A graph states its records, and additions count in time | P10 | `records` |
| Lost writes stop the cluster; an old site directory undoes nothing | P11, P12 | `rollbacks`, `decisions` |
| Every edge can be verified offline | Brief, evidence.md | `graphs` verifies the first bundle, and in runs with fits also the last |
| Consent, study membership and the audit trail hold for every read | serving.md, studies.md, audit.md | `checker.serving` |
| **New:** a confirmed fit lasts, ends, costs at most its stated price and the yearly allowance, and gives one effect near the truth | effects.md, privacy.md | `fits`, in the profiles `new_year` and `upgrade_late_sites` |
| **New:** a new period's export enters service without a correction, under a new plan, and P1 to P12 hold across the change | stewards.md, rosters.md | `records` and all of the above, in `new_year` |
| **New:** stewards may upgrade in any order, and earlier sites accept this release's plans and fits | operators.md | `upgrade_early_sites`, `upgrade_late_sites` |

Each new check has a planted violation in `tests/support/planted_fits.py`. Only ordinary tests cover dictionary changes, lost checkpoints, a dishonest coordinator, single sign-on, webhooks, the object store, compute machines and the web app.
The benchmarks cover the full scale and the accuracy.

## Finds

The first two concern a site that is upgraded before a cluster of 4c0182a. They came from looking for the [previous campaign](fault-campaign-of-0.9.0.md)'s report of a site that was wrongly `not_approved`, and were at first taken for its cause.
Its seed did not repeat that report. Two further guesses were wrong: neither upgrading all sites first, nor doing so beside one upgraded follower, gave a report. It takes a change of the leadership between the releases, or a search that waits across the upgrade.

**1. An official graph lacked an approved site, with every node upgraded and online.** An upgraded replica stated its own ledger format while the cluster still had the earlier state format. The site then sent an offer with epochs, which an old leader
stored without the new fields. Its successor found no approval in that offer, and did not ask for another, so the site was left out until it repeated its offer, up to 30 s later. A replica now states the format that the whole cluster has.

**2. For 2.5 s after the upgrade, the new leader called every early site `not_approved`.** Such a site offers no cohort to replicas without epochs, and the new leader read that stored offer as a refusal. With all sites early, the search paused.
With a fifth of them, it could have published without them. The leader now treats that offer as one of another release: it asks for a new one, and waits.

`tests/coordinator/test_early_site_upgrade.py` has a test for each. By reading, an approved site without an export in service still tells old replicas that it is `not_approved`, because they know no other status for it.

**3. After `site confirm-spending`, a search [published without the site](bugs/confirmed-site-is-not-approved.md),** because it did not wait for the service to start. The site now stays `unconfirmed` until its service has sent an offer.

## Review of earlier changes

| Change | Verdict |
|---|---|
| The removal of the early vote (511039d9) | As strict. The deleted tests covered only the removed mechanism. The new one holds the backfill after the gate's entry, requires no vote, and then requires every segment at the vote. The outage test gained the same assertion |
| `estimate` in the serving check's pattern (fb72944d) | Stricter, and in part wrong, as its first run showed (above) |
| Adjacent edges in the test of the replay (597fe657) | As strict: the assertions are unchanged, and they need an adjacent edge |
| The earlier release derives its own plan for the reference | As strict. The plan still comes from the exports, and not from the cluster |
| Silence lasts until the end of the next successful request | More lenient by that request's duration. The record has no time of arrival, so no stricter rule is valid |
| A pause for a new plan is judged by the official settings | Too lenient: a lost required variable excused such a pause, although only the sites and records count for a plan. The check now ignores the required variables there |
