# Epochs: five years of nightly graphs on one budget

The cores are in `experiments/epochs/`, and their tests in `tests/experiments/epochs/`. They change answers, so they enter the product with
answer version 4. **No running site or coordinator uses them yet.**

## Problem

With quarterly corrections, the default budget ends after a year. Nightly searches ask adaptive row-level queries, which used up one
site's quota in 12 nights; the graph then depends on earlier searches. Each site failure gives a new roster, whose new queries all other sites
pay for. Pools, merges, quotas and the noise floor take 1,635 lines, and infer refreshes and recoveries from the ledger and the clock.

## Design

| Term | Meaning |
|---|---|
| Epoch | A calendar quarter in UTC |
| Period | One, two or four epochs, by the site's size. Each includes one full export |
| Export | A full export in service, with the patients who were added to it |
| Cohort | The full export, or a sealed group of additions. Those of one export are disjoint |
| Round | One of schedule, count, marginals, moments, families and follow-up |
| Price | A rho and a floor share. One floor is the precision 1 / m² on a count, where m is `min_record_count` |
| Reservation | The price, epoch and ledger index with which an export entered service |

Three rules replace the earlier mechanisms.

1. **Only the steward's commands reserve budget.** The coordinator can only request what has been reserved.
2. **A cohort answers each round once in its life.** It never answers a second plan. So no failure, search or plan makes a site pay again,
   and an unchanged export gets no fresh noise.
3. **A roster names every answer that a search may read,** and the plan with the answers that it came from. No search adds an answer.

### The price table

| Share of what remains of the lifetime rho | Purpose |
|---|---|
| 62.5% | One export in each period |
| 12.5%, and every unused period | Corrections within a period |
| 10% | Fitted effects, in equal allowances for each period's exports |
| 15% | Populations and further studies, at a price that the steward confirms |

| Default for a noisy count of | Period | Rho of an export | Floor share | Corrections |
|---|---|---|---|---|
| 800,000 or more | A quarter | 0.03125 | 0.156 | 4 |
| 400,000 or more | Half a year | 0.0625 | 0.3125 | 2 |
| Less | A year | 0.125 | 0.625 | 1 |
| `fedcausal run` | | 0.125 | 0.9 | |

The rounds take 0.5%, 0.5%, 9%, 40%, 35% and 15% of both parts of the price. The last three shares are a guess until the family method has
been tuned. `calendar_report.py` has what `site approve` prints.

### A site

- `Refresh` makes an export wait. It enters service as soon as its period has no released export, or at once by `Replace`, at the price of
  `quote_export`. No quote takes the budget of a later period. An export that answered nothing costs 5% of its price.
- `Add` seals a cohort at once if the addition's noisy count is an eighth of the records in service. On the 1st, 11th and 21st of each month the
  site counts the other additions, even if there are none, and seals them if they reach a sixteenth. A new epoch seals any group above the count gate.
  The offer says nothing about waiting additions.
- `Retract` removes a full export, or the cohort of an addition, from the offer. No earlier export returns in its place.
- `Recover` swaps in another frozen copy with the same digest. The manifest is part of the steward's history, so nothing is inferred.
- `Approve` adds a dictionary to the approved ones. A site that lacks a new variable keeps its cohort ids, and pays nothing.

### The coordinator

`decide_step` returns one of four steps: request answers, derive the next round of the plan, use a roster, or pause. No input comes from a search.

- A cohort is *unplanned* until it is a source of the plan or is charged for families. A new plan is derived when the unplanned sites are a quorum.
  Otherwise they answer the committed plan, which is extended first if they bring a new variable.
- Stewards refresh on different days. So in an epoch's first 14 days, while the sites that are due could still form a quorum, the stored answers of
  the previous exports serve. That ends as soon as the last due site has refreshed.
- A site that did not refresh keeps its answers to an earlier plan. **The method must look a family up by key in each cohort's own answers,** and treat
  an absent one like a variable that the site lacks. When a plan is derived, those sites are at most the 20% outside the quorum.
- A failed site leaves the roster only if it owes an answer. The plan stays, and the roster lists its outside contributors.
- A proposed dictionary is tried first, and the one in service if that has no quorum.

## Privacy argument

The threat model is that of [Privacy](../docs/privacy.md): the coordinator, the analysts and the other sites collude and send any request. The
steward, the site's machine and its secret are trusted. The site's clock is not needed for claims 1, 2 and 4.

Neighbouring inputs differ by one patient, who is added to or removed from at most one entry of each export. The steward's commands
are the same under both, except that a small `Add` may be absent altogether. Public are the variable names, the options, the times of all commands
but `Add`, and **whether a full export equals an earlier one**. That last bit is the price of giving an unchanged export no fresh noise: a patient who is the
only difference between two exports is not hidden. A site has one study so far. An analyst can define a population of one patient, so the ids of
populations must reveal no such bit: they have to cover the reservation.

### Claim 1: a patient's releases are `lifetime_rho`-zCDP, up to the gates' delta

1. Every output that depends on records is post-processing of discrete Gaussian stages, with the noise keys, sensitivities and count gates of today.
   A cohort's id covers its content, variables, m and price, so an id and a query still name one answer.
2. The cohorts under one ledger index are disjoint. `Add` requires identifiers that are in no entry of the export, retracted entries included. For a migrated addition without
   identifiers, this rests on the steward's earlier `--assume-disjoint`, as it did before.
   A copy of the site cannot add a cohort to an index that has a charged cohort which its manifest lacks. So a patient pays at most the sum, over
   indices, of the largest cohort's total. That is `compose_charges`.
3. `authorize_request` and `authorize_offers` are the only sources of charges. Both refuse if that sum would pass the lifetime rho. Each rho is fixed before
   its noise is drawn, from public values and earlier noisy outputs; a fit states its own. Summaries that are computed ahead leave the site only after their charge. This is the filter for fully adaptive composition in
   [the earlier argument](continual-release.md#accounting), whose treatment of delta is unchanged.
4. Three decisions depend on record counts, and each reads only a noisy count.
   - The default calendar reads one count, drawn once in the site's life at rho 5e-7. It has its own ledger index.
   - Whether an addition is large reads its own count, and those of the sealed cohorts.
   - Whether waiting additions are sealed reads one count for each count date. Each entry is in one of those, also if the clock jumps.

   So a patient is in at most two schedule draws of an export, each at half of the schedule round's rho. Every cohort pays that round before it
   is offered, and the offer states only the sum of the sealed cohorts' draws, if that is above the gate. A waiting patient is covered by the full export's charge, because the index costs its largest total.
5. A count date draws the same way with and without additions. So an absent `Add` differs from an empty one only if the noise calls the empty
   one large. That takes 9 deviations, with a probability below 3e-18 for each addition.

### Claim 2: no released group has fewer than m records

Every cohort, a sealed group of additions included, passes the one count gate of `DiscreteGaussianMechanism` before any other round. The cohorts of an
export are disjoint and never grow, so no two of them differ by a few patients. Two exports, or an export and a population, can. Claim 3 covers their difference.

### Claim 3: the releases about one epoch's exports give a small count with a deviation of at least m

This is a bound on unbiased estimates by someone who does not know the other records. Against someone who does, only claim 1 holds.

1. Fix a count, and a change v of the records that raises it by 1. For a cell, v is the contrast over the cell's variables, with the other variables drawn from
   their marginals. For a total, it is one more such record. If v moves a release's sums by u in L2 norm, noise of scale s gives the Fisher information (u / s)²
   about v. Information adds up over adaptively chosen releases, and its inverse bounds the variance (Cramér-Rao).
2. A query kind declares `count_unit`, a bound on u for every count. `DiscreteGaussianMechanism` uses a scale of at least m `count_unit` / sqrt(share). So a release has at
   most its floor share of information about any count. This needs no history, and refuses nothing: a plan that repeats a pair only raises its own noise.
3. The shares of the exports that enter service in one epoch sum to at most 0.9 (`quote_export`). The fits on them have at most 0.1.
   The sum is checked against the ledger again at each charge, which stops a clone. Entries under an earlier secret keep their reservation, so a new secret gets no second floor.
   Their cohort ids get a prefix, so an entry that the coordinator forges pays for nothing and selects no reservation for the site's own cohort.
4. A release counts against the epoch of its *export*, whenever it is requested. A coordinator gains nothing by delaying a request, and an export that
   serves for years has one floor in all.
5. Totals need another argument, because the histograms of d variables give the total d times. Any release has at most 2 rho of information about one record,
   and `get_round_price` limits the rho of the schedule, the count and the marginals to three times the export's floor share in that measure. With the other rounds a total
   has at most four times its share. A total has passed the gate, so a small group is a difference of two, A - B. Take v as half a record more in A and half a record
   less in B. Its information is a quarter of the sum of theirs, which is at most one floor.

### Claim 4: an average over all epochs keeps m / sqrt(5)

An export's floor share is at most 5 times its rho. One fit may have any ratio, but all fits together have at most 5 times the rho of their account, and a new price table counts
them as at least the rho that buys their floor share. So the default lifetime has five floors. Five snapshots have five today, and in fact more, because their moments,
marginals and tables each have their own. The exception is `fedcausal run`, whose one export has 0.9 for a rho of 0.125. A larger lifetime rho buys floors in
proportion, and `site approve` says so. The charges of earlier releases count against the rho, and keep the floors that they had.

### What is outside the floor

| Case | Deviation at m = 10 |
|---|---|
| Stages whose sums are not released: the norm histogram, the gates' least counts and a continuous variable's bins | Not bounded. Only a norm bound, a decision or quantiles leave the site, as today |
| A continuous variable with many values, or with a tie that its noisy quantiles do not show | Its `count_unit` is 0, as if a record could cross any boundary by an arbitrarily small change |
| Clipping, which makes a sum slightly nonlinear in a record's features | Not bounded |
| Two exports from different epochs | Claim 4. For the totals of two yearly exports the bound is 8.9 |

In every case, the deviation is at least 1 / sqrt(2 rho).

### Checks

- `tests/privacy/test_accounting.py` and the tests of the price table compare `compose_charges` and the stated epsilon with OpenDP, and with a sum for each patient.
- `tests/site/test_noise_floor.py` asks a running site for every round and fit of an export and of its correction, all aimed at one cell. It replays the noise on a changed table to measure the Fisher information.
  At m = 10, the cell had a deviation of 13.8 for two binary variables, 12.5 with a lifetime rho of 50, and 12.9 to 155 with tied continuous variables at 5,000 or 100,000 records. The difference of the two totals had 31.7.
  Eight copies of a variable gave 8.0, until the moments scaled the features of copies down.
- `test_authorization.py` runs random commands, clock jumps and hostile requests. A check that knows each patient's id recomputes all three limits.
- Of 18 single changes to the prototype that each disable a limit or a rule, its tests first missed three, and then detected all. That was not repeated on the product.

A model that had written neither the prototype nor this argument reviewed both, and found three faults here, which are fixed and tested. A population's cohort id showed, without noise, whether it was empty
or left out nobody. A repeated export kept the additions that the steward meant to delete. Additions still paid the old price after the steward had lowered `export_rho`; they now need a new export.
It also found plans that took a family answer down to a deviation of 6.3, by splines and indicators of missing values. The family query's bound now covers them.

## Five simulated years

`python -m experiments.epochs.simulation.five_years --sites 40 --seeds 101 102 103` drives the cores with nightly additions, quarterly corrections of which a
tenth are late, 2% hourly failures of 1 to 6 hours, a late joiner, a withdrawal, a retraction, a population, a new variable, and a coordinator that asks for all that it can get.
It computes counts, and no other answer or graph.

| Seed | 101 | 102 | 103 |
|---|---|---|---|
| Nights with a complete roster, of 1,826 | 1,826 | 1,826 | 1,826 |
| Hours paused without a quorum | 1 | 1 | 4 |
| Roster versions; plans | 157; 18 | 180; 16 | 157; 19 |
| Most cohorts in a roster | 81 | 82 | 80 |
| Longest wait of an added patient, in nights | 107 | 106 | 106 |
| Most rho of a patient | 0.881 | 0.881 | 0.881 |
| Most floors of a patient in an epoch; in all | 0.81; 4.41 | 0.81; 4.41 | 0.81; 4.41 |

Each night it asserts that a pause has no quorum, that every pinned answer is stored, that no patient is in two cohorts, and that a repeat needs no site.
`test_five_years.py` also shows that hostile requests change no roster, and that other sites' failures change no charge of a site that stays up.

**Not shown:** the method's error limits in the first and the last year, equality with `reference`, and the effect of a departed site's plan on the claims.
They need the family method on the running cluster.

## Options

### What the price and the floor cost

`python -m experiments.epochs.simulation.price_accuracy --rows ROWS --seeds 1 2`: the method of release 0.6.0 on the development generator, with 120 variables and 8 sites.
Cells are the means of two seeds for clear edges that are `adjacent` (of about 335), right marks, and clear edges that are `separated`.

| Rho | Floor | 250,000 rows a site | 1 million |
|---|---|---|---|
| 0.125 | Separate for each answer, as today | 143.5; 64.5; 5 | 168.5; 164; 2.5 |
| 0.125 | Cumulative, with a lower `max_jump` | 142; 59; 5.5 | 169.5; 143.5; 5 |
| 0.03125 | Separate | 138.5; 36.5; 8.5 | 160; 114; 3 |
| 0.03125 | Cumulative | 125.5; 33.5; 14.5 | 149.5; 120.5; 5 |
| 0.03125 | Cumulative, with a lower `max_jump` | 131; 38.5; 13 | 159.5; 114; 4.5 |
| 0.125 | The same, with `limit_tied_features` | 152.5; 69; 6 | 170.5; 142; 3.5 |
| 0.03125 | The same, with `limit_tied_features` | 130.5; 33; 13.5 | 166.5; 121.5; 3.5 |

- The family query is limited by the floor, not by rho: halving its rho raised its noise by under 10%, and doubling its floor share lowered it by 25%. **Try separate columns in `ROUND_SHARES`,**
  with more floor for the families and more rho for the moments, before answer version 4 fixes them. What that costs the moments has not been measured.
- The quarterly price alone costs a site of a million rows 5% of the edges and 30% of the marks. An earlier study had found no loss at 0.05. We keep it as the default there,
  because the first user corrects quarterly; `refresh_interval` buys the marks back. At 250,000 rows it costs 43% of the marks, so such sites refresh yearly.
- The cumulative floor alone costs 7% to 9% of the edges. Multiplying `max_jump` by 0.74 recovers all of that at a million rows, and under half at 250,000.
- Limiting the features of continuous variables with tied values costs nothing that two seeds can show.
- **More noise gave more false separations.** The new method's error limits have to be checked at these prices.

### Alternatives

These were compared by arithmetic, and not built.

| Option | Why not |
|---|---|
| 20 exports at 0.05 | Leaves nothing for corrections, fits or studies |
| An old cohort answers each new plan | Fresh noise on an unchanged export. A yearly site's families would get a quarter of their rho, and a late steward would pay for two plans |
| A refresh answers the plan at once, and a new plan follows | Every site pays for two plans in each epoch, or no plan is ever derived again |
| The floor from rho alone, as information 2 rho | It needs no argument for each kind, and holds against anyone. But an epoch would have rho 0.005 |
| A whole floor for each of 20 epochs | The average would have a deviation of 2.2, not 4.5 |
| Floors by the date of the request | A coordinator that delays one export's rounds would block the next export |
| One budget for fits and exports | An analyst's fit would change the price of a correction, and so a graph |
| A charge for each addition's count | The replicated ledger would show every `Add` |
| A sum of the additions' own noisy counts | Its variance shows how many additions there were |
| A floor for each pair of variables | Not needed for the rounds. **It is the next step for fits:** a quarter's whole allowance leaves a deviation of 63 on a cell, and four fits 126 each, although fits of different pairs barely overlap |

### Wrong guesses

- **The price need not be in the cohort id.** That made an unchanged export trivial. But a second `approve` before the first search has to change the price, and an answer that was
  computed ahead at the old one would have been released at the new one. The id now has the price, and a refresh tries each price in the ledger.
- **A returning export can reuse its ledger index.** The identifiers of its earlier additions are gone, so it could take no new ones. It now gets a new reservation for its additions,
  and only the full export keeps the old one.
- **The moments already keep their own floor.** They take a continuous variable's `count_unit` as 0. With two or three values, or mostly zeros, a cell had up to 9 times their share at m = 10,
  and 26 times at 50. The jump between neighbouring quantiles was no remedy: it gave normal variables a unit of 14 to 39, and still allowed 3 times the share for a value of 3% of the records. The largest
  jump from a tied value holds, but at 40 to 82 it would raise the noise of every sum. `count_units.py` therefore scales such a variable down to `max_jump`, like a discrete one.
- **A family's sums depend on a cell only through products of its features.** Steep logistic families, two for each of 115 responses, gave one cell of five variables with a deviation of 5.8 at the yearly price,
  where their share requires 17.9. The family query's bound now covers coefficients, and the same plan gives 1,032. A fit at coefficients that the coordinator chooses needs that bound too.
- **400 additions are enough.** The simulation stopped at a yearly site with a late refresh. The limit is now 2,000.
- **A waiting export is current when it starts.** Its additions waited for a second epoch, 182 nights in all. An export now counts its additions when it starts.
- **One floor share can cover totals too.** The marginals would have had an eighth of today's rho, and their gate would have nearly tripled. Step 5 of claim 3 leaves them two thirds.
- **The new code would be a fraction of the old.** Dates, prices, quotes, accounting, additions, the floor and authorization take about 620 lines, against 1,635. With the
  life cycle, the coordinator, the report and the migration, which also replace parts of other files, the cores have about 1,470.

## The open bugs

"Gone" means by construction, in the cores. Each old test needs its replacement on real processes before it is deleted.

| Expected failure today | Verdict | Replacement |
|---|---|---|
| `test_graph_does_not_depend_on_the_queries_of_earlier_searches` | Gone | `test_other_requests_change_no_roster`, `test_repeat_needs_no_site` |
| `test_exploratory_query_cannot_be_relabelled_as_official` | Gone: a request has no kind. A dishonest coordinator still chooses the one plan | `test_random_commands_clock_errors_and_hostile_requests_keep_every_guarantee` |
| `test_refused_table_of_a_separated_pair_leaves_no_edge_unresolved`, `test_search_of_20_variables_with_rare_shared_causes_skips_no_table`, `test_small_site_answers_the_tables_that_a_large_one_does`, `test_search_of_mostly_zero_variables_skips_no_regression`, `test_exploratory_search_after_an_official_search_skips_no_test` | Gone: no reserved round is refused | The same test and the simulation fail at any refusal but the gate's. Keep their data as accuracy cases |
| `test_table_equals_one_that_an_earlier_release_charged`, `test_unknown_tables_of_an_earlier_release_exclude_no_table_of_other_variables` | Gone: an old charge is only a rho | `test_stored_site_keeps_its_charges_and_releases_its_records_again` |
| `test_two_releases_do_not_differ_by_three_records`, `test_offer_does_not_show_that_one_patient_was_added` | Gone, if the history is uploaded as in part B below | `test_offers_and_ledger_do_not_show_a_few_added_patients` |
| `test_searches_before_the_first_addition_prevent_no_merge` | Gone: there are no merges | `test_corrections_take_no_budget_of_a_later_epoch` |
| `test_service_that_runs_during_a_recovery_does_not_show_the_empty_additions`, `test_empty_export_that_is_written_again_during_a_recovery_counts_once`, `test_addition_from_before_a_new_variable_is_recovered_on_a_new_disk`, `test_refresh_waits_on_a_new_disk_before_the_approval` | Gone | `test_recovery_from_the_manifest_changes_neither_offer_nor_ledger` |
| `test_new_addition_after_a_dropped_one_costs_no_refresh` | Gone | `test_addition_after_a_retracted_one_costs_no_refresh` |
| `test_moments_and_tables_together_keep_the_noise_floor`, `test_regressions_of_a_variable_with_three_values_keep_the_noise_floor`, `test_regressions_of_a_mostly_zero_variable_keep_a_higher_noise_floor` | Gone for the summaries: the shares add up. **For families it depends on their `count_unit`** | `test_summaries_stay_within_their_share_of_the_floor`, `test_continuous_variables_with_few_values_stay_within_the_floor` |
| `test_near_copies_of_a_variable_do_not_evade_the_floor` | The nested tables are gone. **Copies within one answer are not** | Keep it as an expected failure, on the moments |
| `test_cell_of_three_records_is_not_released` | Gone with the tables. A cell that follows from sums has the floor, and no gate | The floor's tests |
| `test_change_of_equipment_within_a_cohort_gives_no_false_edge` | No cohort is merged. **A change within a full export or one sealed group remains,** which is what this test has | Keep it |
| `test_added_records_have_the_precision_of_a_snapshot_within_the_interval` | **Not gone.** A sealed group has the full price, but its own noise. The test needs a full export every 14 nights: 130 at rho 0.005 each. Added records get their full weight with the next export | `test_slow_additions_count_with_the_next_epoch`, and the simulation's longest wait |
| Timing shows a cohort's size (no test) | **Not gone in the cores,** which have no clock | Part B below |

## Landing plan

Paths are under `src/fedcausal/`. One person does step 0. Parts A to E then share no file.

### Step 0: move the cores, and change the records

| From `experiments/epochs/` | To |
|---|---|
| `dates.py`, `plans.py`, `Price` and `Round` | `protocol/epochs.py`, `protocol/plans.py` |
| `prices.py`, `accounting.py` | `privacy/prices.py`, `privacy/reservations.py` |
| `noise_floor.py` | `floor_share` becomes a parameter of `DiscreteGaussianMechanism`, and a property of `Mechanism` |
| `state.py`, `commands.py`, `transitions.py`, `additions.py`, `quotes.py`, `migration.py` | `site/lifecycle/`, merged into the files of the same names |
| `offers.py`, `authorization.py` | `site/publication/`, with the two records in `api/site_messages.py` |
| `collection.py` | `coordinator/searches/steps.py` |
| `calendar_report.py`; `simulation/` | `site/`; `testbed/epochs/` |

Extend the existing records; the cores' `Offer`, `Roster` and `Charge` only list what is new. `NoisePlan` gains `floor_share`, `RosterCohort` its `query_ids`, and `Roster` its `plan`, each omitted
at its default so that stored roster versions stay. `LedgerEntry` gains `reservation`, and a purpose and floor share for each charge, under a new format version that earlier releases refuse. It also lists the
family query, as it lists row-level queries today, so that a restored coordinator can request a paid answer. `derive_cohort_id` becomes `SiteKeys.describe_cohort`.

### A. Queries and the mechanism

- `QueryKind` names its round, in place of `quota_class`, `compute_rho` and `compute_count_precision`. Its rho and floor share come from `get_round_price`. `RHO_SHARES` goes. The count passes a `count_unit` of 0.
- In `queries/features.py`, derive `max_jump` from the price and m. Move `limit_tied_features` there, and apply it to every continuous map.
- Extend `measure_information` to every kind.
- With under 30 variables the floor, not rho, sets the marginals' noise: at least 35 for `run`, and 84 quarterly. Tests on small studies will see higher gates.
- Delete `privacy/{count_precision,query_history,quotas}.py`, `site/publication/noise_floor.py`, `queries/row_level/`, and `Budget` and `Accountant` once the migration has its own copy of the old records.
  Fitted effects still need `queries/regression/`.
- Tests: `tests/privacy/test_count_precision.py` goes. `tests/site/test_noise_floor.py` is replaced as above. `test_accounting.py` keeps its comparison with OpenDP and with a sum for each patient.

### B. The site's service

- `site/publication/release.py` calls `authorize_request` for each query and prerequisite, under the ledger's lock and again after a lost compare-and-swap. `charge_counts` becomes `authorize_offers`.
  If that refuses, the site sends an empty offer. `site/publication/offer.py` calls `build_offer`.
- `privacy/ledger.py` keeps a list of charges. Entries of earlier formats, **and all entries under another key,** go through `convert_ledger`.
- The service applies `AdvanceDate` daily. It uploads the history when the offer changes, and once each night regardless, which `site/storage/sealed_history.py` then pads to a size that ignores the number of additions and history entries. A small `Add` must cause no request.
  Until the nightly upload, only the site directory and the checkpoint have it.
- A sealed cohort is a `ConcatenatedTable` with the full export's variables. Open an entry's file only while reading it.
- For timing: compute the first three rounds on approval, and release a family answer at the next multiple of a duration that follows from the noisy count and the query.
- Delete `site/publication/{release_plan,release_schedule}.py`.
- Tests: `test_release_plan.py`, `test_release_schedule.py` and `test_answers_across_releases.py` go. `test_budget.py`, `test_rejected_counts.py`, `test_long_search.py`, `test_privacy_audit.py` and
  `test_open_privacy_limits.py` keep their promises under the new rounds.

### C. The steward's commands

- `Approval` keeps `allows_evidence_bundles`, which the cores and `convert_config` do not touch.
- Without `--replace`, a repeat of the export in service passes its additions in `Refresh`. With it, they are retracted.
- `SiteState.table` and the size count join the history's section `approval`, and the exports join `records`. `Refresh` replaces `ReplaceSnapshot` and `DeferSnapshot`, `Add` extends `AddCohort`, and
  `Recover` is `RenewCohort`; `cohort_recovery.py` needs no command. The conflict fields stay, and still stop every release. `LowerBudget` lowers `table.options.lifetime_rho`.
- A command that can start an export reads the caught-up ledger, and commits under its lock. Otherwise an export that counted as unreleased could still be charged.
- `site/lifecycle/snapshots.py` keeps freezing and the identifier checks. **`Add` must be checked against every entry of both the export and the waiting snapshot, retracted ones included.**
  Delete its matching of repeats and charged additions, and `equal_cohorts.py`, `frozen_cohorts.py` and `unlisted_additions.py`.
- `cli/site.py` gains `retract`, `replace`, `--years` and `--refresh-interval`. `approve` and `check` print the calendar. `--search-rho` sets `export_rho`; `--planned-refreshes` and `--exploratory-fraction` go.
- The changelog needs three upgrade notes. A second refresh in a period waits, unless `site replace` follows. A refresh in an epoch's first 14 days, with its additions, can wait for the other sites.
  The upgrade takes the first period's export, so a site whose budget is spent releases nothing.
- Tests: `test_waiting_refresh.py`, `test_kept_additions.py`, `test_empty_additions.py`, `test_repeated_*.py`, `test_lost_cohorts.py` and `test_cohort_identity.py` lose the cases about inference.
  Those about a known patient, lost records or a second charge need a version on the real commands.

### D. The coordinator

- The state gains the committed plan, with each query as a segment, and a proposed dictionary. One new command commits a plan by compare-and-swap. Publishing an official graph puts its dictionary into service.
  Keep the answers of every plan's sources and of offered previous exports.
- `coordinator/searches/run.py` loops over `decide_step`. `enrolment.py` builds the `SiteView`s and keeps the exclusions that the core lacks, such as `revoked`. `collection.py` keeps the timeouts.
  `DeriveRound` is a worker task. **Pass the official quorum to `decide_step`,** and check a search's own only on the resulting roster.
- Delete the answer collection in `attempt.py`, the quotas in `costs.py` and `collection.py`, the renewal of merged sites, `discovery/availability.py`, `discovery/row_level/` and `independence/row_level/`.
  Stored graphs keep `skipped_tests`.
- Tests: `tests/coordinator/test_quotas.py` goes. `test_roster_life_cycle.py`, `test_quorum_history.py` and `test_search_resumption.py` get the cases of `test_collection.py`, with a leader failure at each step.

### E. Evidence, reference and checks

- A graph states each site's `sealed_on` and the outside contributors, in place of the waiting records.
- `reference` and `verify` derive each `PlanRound` again from its sources, or say that a source is withheld. `run` and `reference` use `is_one_off`. Delete `simulation/added_cohorts.py`.
- In the repository's `checker/promises/`, `quotas.py` becomes "each round is charged once", `budget.py` adds the floors, and `records.py` gets the new waits.
- `benchmarks/nightly_cluster.py` takes the simulation's schedule, with a simulated date, for the three figures that are not shown. `benchmarks/continual_release.py` and `experiments/release_designs.py`
  import the deleted schedule.
- Rewrite the budget and the floor in `docs/privacy.md`, new data and recovery in `docs/stewards.md`, and quotas in `docs/rosters.md`.
