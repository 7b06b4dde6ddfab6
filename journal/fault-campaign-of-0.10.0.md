# Fault campaign of 0.10.0

An independent test by a model that wrote none of the product.

## Separate machines

The question, written beforehand: on one machine a killed process keeps its page cache, so no local run shows whether the new batched writes of an empty replica's segments, a fit's rounds or a change of epoch survive a power loss.
With real power losses and partitions under load, does a confirmed fit vanish or cost twice, does a replica that lost power while it fetched the archive serve a wrong or missing segment, and does a site that answers from a
sample give the same bytes again, and the graph of its reference? Six small machines answer that: three replicas, two for the sites, and one for the analysts.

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
The benchmarks cover the brief's scale and the accuracy.

## Finds

Both concern a site that is upgraded before a cluster of 4c0182a, and both were this release's faults. The [previous campaign](fault-campaign-of-0.9.0.md) had one report of a site that was wrongly `not_approved`, and blamed the old leader.
Its seed did not repeat that. Two further guesses were wrong: neither upgrading all sites first, nor doing so beside one upgraded follower, gave a report. It takes a change of the leadership between the releases, or a search that waits across the upgrade.

**1. An official graph lacked an approved site, with every node upgraded and online.** An upgraded replica stated its own ledger format while the cluster still had the earlier state format. The site then sent an offer with epochs, which an old leader
stored without the new fields. Its successor found no approval in that offer, and did not ask for another, so the site was left out until it repeated its offer, up to 30 s later. A replica now states the format that the whole cluster has.

**2. For 2.5 s after the upgrade, the new leader called every early site `not_approved`.** Such a site offers no cohort to replicas without epochs, and the new leader read that stored offer as a refusal. With all sites early, the search paused.
With a fifth of them, it could have published without them. This is probably what the previous campaign saw. The leader now treats that offer as one of another release: it asks for a new one, and waits.

`tests/coordinator/test_early_site_upgrade.py` has a test for each. By reading, an approved site without an export in service still tells old replicas that it is `not_approved`, because they know no other status for it.

## Review of earlier changes

| Change | Verdict |
|---|---|
| The removal of the early vote (511039d9) | As strict. The deleted tests covered only the removed mechanism. The new one holds the backfill after the gate's entry, requires no vote, and then requires every segment at the vote. The outage test gained the same assertion |
| `estimate` in the serving check's pattern (fb72944d) | Stricter |
| Adjacent edges in the test of the replay (597fe657) | As strict: the assertions are unchanged, and they need an adjacent edge |
| The earlier release derives its own plan for the reference | As strict. The plan still comes from the exports, and not from the cluster |
| Silence lasts until the end of the next successful request | More lenient by that request's duration. The record has no time of arrival, so no stricter rule is valid |
| A pause for a new plan is judged by the official settings | Too lenient: a lost required variable excused such a pause, although only the sites and records count for a plan. The check now ignores the required variables there |
