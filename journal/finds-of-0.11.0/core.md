# Finds: the core, second tester (0.10.0, 70a06242)

Run each script as `python SCRIPT FEDCAUSAL [--control] [--seed N] [--replicas N]`.
Each takes 1 to 4 minutes. Every control held. Paths are under `src/fedcausal/`.

## 1. One site's crash after a variable is added takes every site out of all family tests
- **Kind:** wrong answer after an ordinary fault. **Promises:** B4 ("lets a failure quietly change the answer"), M3, P10, O19; rosters.md ("A site fails ...: The plan stays").
- **Trigger:** the operator adds a variable. Four of five stewards approve, and one has a new export with it. Some site has added patients since the plan.
  That one site is killed between the two rounds of the plan's extension (`--variant crash`). Without any fault (the default): an exploratory search extends the plan, and then an approving site withdraws.
- **Expected:** the graph under the dictionary in service, as when the site is killed before the search: 24 true edges, none false, 2 paid rounds at each site.
- **Got:** an official graph with **0 paid rounds at every site, and 3 false `adjacent` edges** (support 1, effect 0.13 to 0.15, from moment tests). Two or three true edges become `unresolved`. No note says so, and the graph states all records.
  After the site's return and the switch to the new dictionary, the next graph had no false edge (one run).
- **Cause:** `Planner.derive_round` (`coordinator/searches/planning.py`) stores the earlier plan only as the extension's `base`, because `select_answered_plans` counts the base's rounds as covered.
  When the new dictionary loses its quorum, `Preparation._assess_sites` returns to the earlier one. `_Collection.__init__` (`steps.py:71`) then drops the extension with its base, and a new plan is derived, which no cohort can answer.
  The first tester's find 1 has the same line, but needs a removal. Here no variable of any site's answers is removed or redefined, and the filter must keep a dropped plan's bases.
- **Script:** `dictionary_fallback_loses_plan.py [--variant crash]`. Repeated: crash 3 of 3 (two seeds; once with 3 replicas), withdrawal 2 of 2 seeds.

## 2. The same crash, one round earlier, makes the leader derive plans without end
- **Kind:** stall after an ordinary fault. **Promises:** R11 (a silent site "is excluded or pauses the search"), T6, B3, O19.
- **Trigger:** as in find 1, without the addition. The site with the new variable is killed after its summaries, before its families, and stays down.
- **Expected:** a graph under the dictionary in service, for which all five sites have stored answers. The control (killed before its summaries) publishes it.
- **Got:** the search stays `running` in phase `planning`, with no exclusion and no `pause_reason`, for as long as it was observed (400 s, against a normal 3 s).
  The leader derives rounds continuously: 659 log entries in 70 s. The search published once the site was restarted. By the code, a schedule does not cancel it, since it is not paused.
- **Cause:** under the new dictionary the dead site is ready while the plan has no round, so the quorum holds and an extension is derived. The site then owes a round and times out, so the search returns to the earlier dictionary, which sees no plan (find 1) and derives one.
  That commit deletes the unanswered extension, so the site is ready again (`preparation.py: _assess_sites`, `planning.py: derive_round`).
- **Script:** `dictionary_switch_plans_forever.py`. Repeated: 3 of 3 (two with an addition).

## 3. A dictionary that is not in service spends every refreshed export on the old plan
- **Kind:** wrong answer, and an irreversible charge, in plain use. **Promises:** O19, M13, M3; rosters.md ("80% of the sites ... have new exports: the coordinator derives a new plan").
- **Trigger:** five of six sites refresh before one search, after the 14th. A dictionary with one more variable, which no site holds, is proposed. Only one refreshed site and the sixth have approved it. Another site answers 4 s late.
- **Expected:** a new plan, as in the control, which has the same proposal and delay but no approval.
- **Got:** all five exports answer the plan of two years before, for good. The official graph has **2 or 6 false `adjacent` edges** (support 1), without a note. `fedcausal run` on the same records has none.
  Without the delay (`--variant prompt`), a new plan is derived, but the approving site has already paid for the old one.
- **Cause:** `Preparation._assess_sites` always assesses the newest dictionary first, and that assessment sends requests. `_select_exports` (`steps.py`) measures the 80% among its candidates only, here 1 of 2, so the refreshed approver is asked for the old plan.
  It then counts as planned under the dictionary in service too, which leaves 4 of 6. Unlike in nightly 1, the refreshes are not staggered.
- **Script:** `pending_dictionary_keeps_old_plan.py`. Repeated: 2 of 2 seeds.

## 4. A population never gets a new plan if it is searched while the sites refresh
- **Kind:** wrong answer in plain use. **Promises:** M13, M3; rosters.md (the first 14 days of a quarter), populations.md ("It has its own query plan"). The nightly tester saw the kept plan once, as a lead.
- **Trigger:** three of six stewards refresh on 5 January and three on 8 January, as the manual intends. The population is searched on both nights, as by a schedule.
- **Expected:** a new plan, as the official graph gets, and as the population gets if it is searched only on 8 January.
- **Got:** the plan of two years before, with none of its sources in service. **All 6 pairs of a season's effects are `adjacent`** (support 1, effect 0.06 to 0.07), without a note. The official graph of that night is exact.
- **Cause:** `Offer.select_population` (`api/site_messages.py`) clears `refresh_epoch` and `previous_export`, so `_select_exports` never holds back a population's new cohorts. Neither half reaches 80% unplanned.
- **Script:** `population_plan_is_never_renewed.py`. Repeated: 2 of 2 seeds.

## What held

- `study_campaign.py`: 3 replicas, 5 sites, two studies with equal search ids, and a population in each. Two runs, with 4,352 requests, 34 site faults and 26 replica faults, broke no promise. The first run's 8 reports were errors of the checker, since corrected. Most fit requests were refused by the count gate, so fits are barely covered.
  - Site faults: kills; a lost disk, with and without the checkpoints; lost checkpoints; an old directory; lost `state/` and `further-studies/`; rotation; revocation; removal from a study; withdrawal.
  - Replica faults: kills, pauses, an empty disk and a killed majority. Each run ends with a restore.
  - The checker compares graphs, roster versions, decided tests, ledgers and the order of official graphs. It has no planted violations.
- K91, once: a site of 13.5 million rows, sampled at the real threshold, in two studies and a population. It and the leader were killed in a round. It then recovered from a shuffled export, and the cluster was restored from a backup that lacked the study and the population. All three rosters and their edges were equal afterwards, at no charge.
- A random history of additions, refreshes, corrections, added variables, tiers, withdrawals and fits, over four quarters: no search failed, and the bundles of its official and population rosters verified.

## Untried leads

- A site that returns between a plan's two rounds gets no extension for its own variables, and `plan.variables` lacks them for good (`_choose_plan` returns an incomplete base). Seen once, without a wrong claim.
- The partial candidates of find 3 should also arise while sites are `unconfirmed` after a restore or a rotation, or in `needs_recovery`.
- A site that is barred after 3 restarts stays barred while its search is paused (P5).
- `read_fit_budgets` subtracts earlier shares from 1, so a higher `--lifetime-rho` may buy no further fit on the same export.
- A large site that is down in a population's first search counts with the mean of the others, although its offer states its size.
- Not run: a restore with a fit in flight, packing and the 30-day expiry, 17 studies, partitions with several studies.
