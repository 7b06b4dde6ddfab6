# Epochs: five years of nightly graphs on one budget

Epochs entered the product with answer version 4. The site's part is in `site/lifecycle/` and `privacy/prices.py`, and the coordinator's in `coordinator/searches/steps.py`.
A prototype came first; commit 82b404f has it in `experiments/epochs/`.

## Problem

With quarterly corrections, the default budget of release 0.7.0 ended after a year. Nightly searches asked adaptive row-level queries, which used up one
site's quota in 12 nights; the graph then depended on earlier searches. Each site failure gave a new roster, whose new queries all other sites
paid for. Pools, merges, quotas and the noise floor took 1,635 lines, and inferred refreshes and recoveries from the ledger and the clock.

## Design

| Term | Meaning |
|---|---|
| Epoch | A calendar quarter in UTC |
| Period | One, two or four epochs, by the site's size. Each includes one full export |
| Export | A full export in service, with the patients who were added to it |
| Cohort | The full export, or a sealed group of additions. Those of one export are disjoint |
| Round | One of schedule, count, marginals, moments, profiles, families and follow-up |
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
| 10% | Fitted effects, in equal allowances for each calendar year's exports: rho 0.02 and a floor share of 0.1 by default |
| 15% | Kept for populations and further studies, which no command offers yet |

| Default for a noisy count of | Period | Rho of an export | Floor share | Corrections |
|---|---|---|---|---|
| 800,000 or more | A quarter | 0.03125 | 0.156 | 4 |
| 400,000 or more | Half a year | 0.0625 | 0.3125 | 2 |
| Less | A year | 0.125 | 0.625 | 1 |
| `fedcausal run` | | 0.125 | 0.9 | |

`privacy/round_prices.py` divides a price among the rounds. `site/calendar_report.py` has what `site approve` prints. Periods are aligned with calendar years, so a yearly site that
starts after March has six periods at 0.104. A table that is built again keeps its end date.

### A site

The manifest is part of [the steward's history](site-history.md), and `apply_command` is its one transition function. **The steward's commands only record decisions. Only `AdvanceDate` reads the ledger.**
The service commits it each day and after each decision, between its own charges. A command prints a forecast, which is that same transition on the local ledger, not stored.

- `Refresh` makes an export wait. `AdvanceDate` starts it as soon as its period has no released export. After `Replace` it starts at once, at the lower of `quote_export` and the confirmed price.
  No quote takes the budget of a later period. An export that answered nothing costs 5% of its price.
- `Add` seals a cohort at once if the addition's noisy count is an eighth of the records in service. On the 1st, 11th and 21st of each month the
  site counts the other additions, even if there are none, and seals them if they reach a sixteenth. A new epoch seals any group above the count gate.
  The offer says nothing about waiting additions, and the site serves without their files.
- A small `Add` is a *deferred* history entry: it is uploaded with the next other entry, at the latest the next day's `AdvanceDate`. The padding is random, and has room for 64 additions and two more for each day.
- `Retract` removes a full export, or the cohort of an addition, from the offer. No earlier export returns in its place.
- `Approve` adds the study's dictionary to the approved ones. A site that lacks a new variable keeps its cohort ids, and pays nothing. If it leaves the site without an export, it carries a replacement price.
- Recovery is no command. A lost entry is frozen again under its old name, if the digests match.
- The migration is a conversion without the ledger: the newest snapshot becomes the waiting one, and the first `AdvanceDate` does the rest.
- `runtime/calendar_clock.py` is the one source of the date. A simulation names a file in the environment, which no message can reach.

### The coordinator

`decide_step` returns what each site owes, and the roster of those that owe nothing. No input comes from a search. [The pinned plan](pinned-plan.md) has the details.

- A cohort is *unplanned* until it is a source of the plan or is charged for families. A new plan is derived when the unplanned sites are the default quorum.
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
- `tests/site/lifecycle/test_limits.py` runs random commands, clock jumps and hostile requests. A check that knows each patient's id recomputes all three limits.
- Of 18 single changes to the prototype that each disable a limit or a rule, its tests first missed three, and then detected all. That was not repeated on the product.

A model that had written neither the prototype nor this argument reviewed both, and found three faults here, which are fixed and tested. A population's cohort id showed, without noise, whether it was empty
or left out nobody. A repeated export kept the additions that the steward meant to delete. Additions still paid the old price after the steward had lowered `export_rho`; they now need a new export.
It also found plans that took a family answer down to a deviation of 6.3, by splines and indicators of missing values. The family query's bound now covers them.

## Five simulated years

`python -m testbed.epochs.five_years --sites 40 --seeds 201 202 203` drives the product's transitions, authorization and collection steps with nightly additions, quarterly corrections of which a
tenth are late, 2% hourly failures of 1 to 6 hours, a late joiner, a withdrawal, a retraction, a new variable, and a coordinator that asks for all that it can get.
It runs in one process, and computes counts but no other answer or graph.

| Seed | 201 | 202 | 203 |
|---|---|---|---|
| Nights with a complete roster, of 1,826 | 1,826 | 1,826 | 1,826 |
| Hours paused without a quorum | 7 | 2 | 3 |
| Roster versions; plans | 162; 18 | 151; 17 | 142; 20 |
| Most cohorts in a roster | 81 | 80 | 81 |
| Longest wait of an added patient, in nights | 106 | 108 | 106 |
| Most rho of a patient | 0.756 | 0.756 | 0.756 |
| Most floors of a patient in an epoch; in all | 0.73; 3.78 | 0.73; 3.78 | 0.73; 3.78 |

The first run of seed 203 failed. A site had refreshed between the two rounds of a plan, and its previous export served without the follow-up. Such a cohort is no longer used.

Each night it asserts that a pause has no quorum, that every pinned answer is stored, that no patient is in two cohorts, and that a repeat needs no site.
`test_five_years.py` also shows that hostile requests change no roster, and that other sites' failures change no charge of a site that stays up.

### On a real replica

`python -m benchmarks.nightly_cluster --step 4 --site-timeout 8` ran once, with seed 301, before the method's last changes. It has one replica, and the real services of 10 sites in threads.
The `registry` scenario has 12 variables and a million records, which double. Every site refreshes quarterly and is absent on 2% of the nights. One joins late, and the largest withdraws. Every fourth night was simulated, which took 29 minutes on 3 cores.

| Measure | Result |
|---|---|
| Nights with a graph | 455 of 457. On the other two, an absent site owed an answer, and the rest were no quorum |
| Roster versions; plans | 49; 18 |
| Sites excluded for a refused query | None |
| Most rho of a patient | 0.625 |
| Most floors of a patient in an epoch; in all | 0.156; 3.12 |
| Sampled graphs that equal `reference` | 12 of 12, with 52 exploratory searches among the nights |
| `adjacent` edges in the three samples of the first year; of the last | 9, 11 and 7; 7, 12 and 14 |
| False `adjacent` edges in all samples | 0 of 104 |
| `unresolved` edges in a sample | 34 to 47 |

These sites are far below the size that the quarterly price suits, and the true graph has 51 of the 66 possible edges, so most edges stay unresolved. A quarter's additions are under a sixteenth of an export,
so few were sealed. The run has no fit and no correction within a quarter.

The benchmark has since moved to the development generator and the default calendars, and scores each year. [The manual](../docs/accuracy.md#five-years) has its run of every fourteenth night.
Years 2 to 4 lay between the first and the last in their confirmed edges, and had no false claim either. No site timed out in that run, since an absent site rarely owes an answer.

Two attempts to simulate every night were ended early, on a machine with two to three runnable threads for each core. They took about 5 s a night, so five years would have needed over two hours.
The longer one, with 7 sites and 500,000 records, reached night 492. In a profile of the other, the sites' nightly additions took about half of that time, and waiting for the search about a third.

**Not shown:** every night of the five years on a real replica, and the error limits over many such studies. A departed site's plan changes [8% of the marks](../docs/accuracy.md#stability), against a goal of 5%.

## Options

### What the price and the floor cost

`python -m experiments.epochs.simulation.price_accuracy --rows ROWS --seeds 1 2`, at commit 82b404f: the method of release 0.6.0 on the development generator, with 120 variables and 8 sites.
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

- The family query is limited by the floor, not by rho: halving its rho raised its noise by under 10%, and doubling its floor share lowered it by 25%. `ROUND_SHARES` therefore has a column for each.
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
| Every command reads the ledger and may start an export, as in the prototype | It needs a lock between the command and the service's charges, and a command without the ledger must fail or guess. A second `approve` before the first start would also cost 5% of an export |
| A map of studies in the state, as in the prototype | No command creates a second study. Its account and `Reservation.study` remain |
| Periods aligned with the consortium's first epoch | It saves a site up to a sixth of its price, but the coordinator would supply an input of the calendar |
| Keep the previous export's files | A refresh must delete corrected and removed records, and that export's file is often overwritten. Only its stored answers serve |
| Pad the history to 2,000 additions | Each site would upload 0.6 to 1.3 MB every night |

### Wrong guesses

- **The price need not be in the cohort id.** That made an unchanged export trivial. But a second `approve` before the first search has to change the price, and an answer that was
  computed ahead at the old one would have been released at the new one. The id now has the price, and a refresh tries each price in the ledger.
- **A returning export can reuse its ledger index.** The identifiers of its earlier additions are gone, so it could take no new ones. It now gets a new reservation for its additions,
  and only the full export keeps the old one.
- **The moments already keep their own floor.** They take a continuous variable's `count_unit` as 0. With two or three values, or mostly zeros, a cell had up to 9 times their share at m = 10,
  and 26 times at 50. The jump between neighbouring quantiles was no remedy: it gave normal variables a unit of 14 to 39, and still allowed 3 times the share for a value of 3% of the records. The largest
  jump from a tied value holds, but at 40 to 82 it would raise the noise of every sum. Such a variable is therefore scaled down to `max_jump`, like a discrete one.
- **A family's sums depend on a cell only through products of its features.** Steep logistic families, two for each of 115 responses, gave one cell of five variables with a deviation of 5.8 at the yearly price,
  where their share requires 17.9. The family query's bound now covers coefficients, and the same plan gives 1,032. A fit at coefficients that the coordinator chooses needs that bound too.
- **400 additions are enough.** The simulation stopped at a yearly site with a late refresh. The limit is now 2,000.
- **A waiting export is current when it starts.** Its additions waited for a second epoch, 182 nights in all. An export now counts its additions when it starts.
- **One floor share can cover totals too.** The marginals would have had an eighth of today's rho, and their gate would have nearly tripled. Step 5 of claim 3 leaves them two thirds.
- **`site/` would be much smaller.** It went from 5,988 to about 5,850 lines. Pools, merges, the floor's bookkeeping and the matching of repeats are gone, but the manifest, the quotes, the calendar and one more
  earlier format are new. The coordinator's and the mechanism's parts are not in that count.
- **A site without its records need not advance its calendar.** An export that was lost for good could then never be replaced.
- **The previous export is the replaced one.** The simulation found a cohort in it that had been sealed while the service was down, and never offered. It now keeps only cohorts that answered a plan.
- **`--add` can always skip the coordinator.** In a directory from a backup, a large addition then forked the history. It now catches up first, since the offer shows it anyway. A small one still forks, and `site recover` resolves that.

## Limits

- A change of equipment *within* a full export or one sealed group can still give a false edge. Between cohorts it is a stratum, because none is ever merged.
- A sealed group has the full price, but its own noise, so added records get their full weight only with the next export. A full export every 14 nights would have rho 0.005.
- A site that loses its disk and its checkpoint loses the small additions since its last daily upload.
- After a disk loss, a sealed group returns without the steward only if the file of each of its additions is unchanged. That does not show whether an addition was empty, but it can show that one was made.
- A correction in the quarter of the wrong export has at most 0.275 of the floor at the yearly price, and a second one has none. A restriction of the variables is such a correction.

## Tests

`tests/site/lifecycle/` runs the state machines in memory, with the five years and the migration of every stored format. `tests/site/test_calendar_commands.py` and `test_empty_additions.py` run the
steward's commands and the service under a simulated date, and `test_rolled_back_site.py` runs them with a replica, as processes.
