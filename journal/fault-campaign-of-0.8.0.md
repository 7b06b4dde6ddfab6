# Fault campaign of 0.8.0

An independent test of epochs, the pinned plan and fits, by a model that wrote none of them. No promise about budgets or graphs was broken. It found a crash of `explain`, and two wrong messages about fits.

## Separate machines

The question, written beforehand: on one machine a killed process keeps its page cache, and partitions and slow links are imitated. Do real power losses during a plan's
rounds, its derivation and a fit's rounds, a change of quarter under a partition, or a site at 1 Mbit/s charge anyone twice, charge another site, or give a graph that differs
from its reference? And does a power loss still erase a witness's record, or raise a false rollback alarm?

Commit 1264e69 ran for 26 minutes on eight machines: three replicas, four for the sites, and the analysts. Sites had a round trip of 60 ms. Three studies shared the machines, so a fault hit all that were running.

| Study | Size | Load |
|---|---|---|
| The checker's, seed 802 | 8 sites, 400,000 records, one epoch | 95,159 requests, 280 graphs, 265,328 reads of tests, one addition |
| Nine quarters, by the stewards' commands | 11 sites, 1.5 million records, 120 variables | 208 searches under 15 roster versions, and 89 fits |
| A large plan | 4 sites, 1.2 million records, 300 variables | One search. The site with 240 variables and 74% of the records had 1 Mbit/s |

Power failed 5 times at all replicas together and 4 times at all sites. For some of these, the processes were first stopped in a chosen phase: the replicas during a derivation, the sites during the family round,
and the replicas and one site between a fit's rounds. Then, for 200 s and three changes of quarter, a fault was drawn every 6 s: 10 power losses at a replica, 5 at a machine of sites, and 18 partitions.

| Promise | Source | Check | Result |
|---|---|---|---|
| P1 to P12 | guarantees.md | The checker | Held. It had one plan, and no fit |
| A graph equals `reference --roster-from`, and passes `verify` | guarantees.md, and the requirements | The first graph of each of the 16 roster versions, with 82 fits in the bundles. The later graphs of a version had the same edges | Held |
| A cohort answers each round once, and a failure charges no other site | rosters.md | The replicated ledgers: no query twice, and 7 charges and exactly rho 0.03125 for each export | Held |
| A failed leader or site causes no second charge for a fit | effects.md | No query twice, and no site paid more than the sum of the fits' prices | Held |
| Refreshed sites keep their previous export until the due ones have refreshed, or for 14 days | rosters.md | A partition at the change of quarter: once healed, and once past day 14 | Held |
| The plan stays if a source dies or withdraws | rosters.md | One of each during the family round. The search paused at 75% of the records, a new one named both as outside contributors, and each paid only its remaining rounds when it returned | Held |
| A late joiner answers the committed plan | rosters.md | No other ledger got a round | Held |
| `retract`, `replace` and `recover` | stewards.md | A retraction restarted the running search. The correction cost its displayed price, and a lost disk nothing | Held |
| An unchanged export gets no fresh noise | stewards.md | Two sites returned to their exports of 7 quarters earlier, and paid only rho 0.00012 for a new count of additions | Held |
| A power loss erases no witness's record | replication.md | The files of 10 sites were equal before and after two power losses, and none had zero bytes | Held |
| No false alarm, and a rollback is detected | replication.md | No alarm in 24 minutes. Then two searches, a power loss everywhere and old disks at all replicas: a site named both searches | Held |

| From submission to graph | Seconds |
|---|---|
| The first search, with uncompiled kernels | 24.4 |
| A new quarter without faults | 9.6 |
| A new quarter with a site at 1 Mbit/s | 11.3 |
| A new quarter with that site, under random faults | 17.5, 12.1 and 27.1 |
| A repeated search | 1.5, which is the median of all searches |
| A repeated search while a site that owes answers is down | 6.7 and 6.8 |
| 300 variables, with the largest site at 1 Mbit/s and a timeout of 20 s | 61, of which 28 waited for that site |
| A fit | Mostly 1 to 2 without faults, and up to 22 under random ones |

Each figure is one observation, on machines whose speeds can differ twofold. The searches around the power losses of all machines are not timed, because a bug in the test's restart script left the nodes down for minutes.

### Finds

**1. `explain` failed for 2 of 240 edges, and crashed a worker on every replica.** A family test beside a sparse conditioner had a NumPy float in its interval, which the API cannot encode.
Replicas explain each official graph's edges in advance, so `cluster status` listed the failed workers although no analyst had asked. It appeared only once the searches stopped, because that preloading waits for a quiet interval.
After the fix, 2,295 explanations of four other studies could be encoded.

**2. A fit that overlapped a change of quarter blamed the data.** All sites had refreshed, and it ended with "too few records have all of the variables". It now names the cause. The rounds before the refresh stay charged.

**3. No fit can start while the graph uses previous exports,** which can last for the first 14 days of a quarter. The refusal advised a new search, which gives the same graph. It now says when that ends.
The limit remains, because a site deletes the earlier records when it refreshes.

## The checker's port to epochs

| Gap | Change |
|---|---|
| Charges labelled `size`, `schedule`, `fit` or `legacy` escaped every price | Each is bounded. A fit, which no run asks for, is a violation |
| A price was compared only with the site's own offer, since the check of reserves was removed | It is also compared with the documented rho 0.125 |
| The lifetime's five noise floors were not checked | They are, from the shares that the charges state |
| With the tables gone, only counts had their noise compared with their charge and the floor | The moments' deviation is compared too. That is a necessary condition, far from the true sensitivity |
| A graph could use a previous export on any day, if it said so | Only in a run with clock jumps, since no other reaches the start of a quarter |
| A graph could state the date of any earlier offer | Only that of an offer that was valid at the submission |

P10 reported a test that weighed 3.1% fewer records than its graph. The missing cohort had 3,327 records at rho 0.05, and a sum of squares of 6 noise deviations, so the noise alone gives its correlation an error of 0.13.
Leaving it out is right, and the test states its own count. Raising the tolerance of 3% would hide a lost cohort of that size at any site. So the check exempts only cohorts whose released sum of squares is under 10 deviations.

## Not tested

The checker still has no fits and no change of epoch, so its check of the 14 days is coarse. It does not compare the noise of families or profiles with their price, nor corrections with the budget of later periods.
The run had no clock error, slow or full disk, dictionary change or upgrade, and no fault during the large plan. Fits were compared with `verify`, not with the truth. The fixes were not run on separate machines.

## Six further runs on one machine

These ran on 5f135b9, with the seeds 801 to 806. `mixed`, `combined` and `nightly` had no violation. The other three had one kind each.

| Profile, seed | Report | Cause |
|---|---|---|
| `impaired`, 806 | P5: a search paused although it had a quorum | The known issue: a site was down before its first answer, and offered a column that no site can use |
| `upgrade`, 804 | P5: a site was excluded as `no_export` | It had spent its whole budget under 0.7.0, so this is the documented result. The checker does not know that cause yet |
| `restore`, 805 | P2: three reads gave another graph | They overlapped a site's confirming offer, and no longer concealed its pairs. The checker required that concealment instead of permitting it. It now permits both; that change has had no independent review |
