# The pinned plan in the coordinator

[Epochs](epochs.md) has the rules and the budget. This file has the decisions that came up when the coordinator took them over.

## Problem

Until release 0.7.0 a search asked sites for row-level answers as it went. Its graph depended on the quota that earlier searches had left, and each
site failure gave a new roster, whose new queries all other sites paid for.

## Design

A search now has two parts. `searches/preparation.py` loops over `steps.decide_step`, which says what each site owes and which plan applies, until no
site is pending and the plan is complete. `searches/attempt.py` then runs the worker on stored answers.

| State | Where it is |
|---|---|
| The plans | One segment, named by `State.plans`. `CommitPlans` replaces it by compare-and-swap |
| A round's query, regressions and orders | One segment for each round. Rosters and `State.plans` keep it, and its sources' answers, from expiring |
| The query that a cohort has answered in a round | The site's replicated ledger |
| The dictionary in service | The official graph's roster |

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| Which knowledge does a plan use? | The dictionary's tiers and declarations | The official settings: the official graph would depend on whether an exploratory search, or other settings, came first |
| How many new exports give a new plan? | The default quorum, 80%. Since 0.11.0 [half, over any time](plans-that-no-longer-fit.md) | The official quorum: at 10% each refresh would start a plan that no other cohort answers, and at 100% one late steward would block it |
| Which quorum does a derivation need? | The official one and the search's own | The official one for every roster: an exploratory search with a lower quorum would pause although its plan exists |
| A site changes its cohorts during a derivation or a search | The search prepares a new roster, at most 3 times for one site | Dropping the site from the roster: a second path, with its own quorum check. With stored answers, a new preparation takes one pass |
| A proposed dictionary in the state | None | A second digest, switched by `PublishGraph`. The official roster already has it, also in a state of an earlier format |
| A plan that a restore lost | Derived again, which gives the same query from the same sources | The query in the site's ledger entry. Analysts can read ledgers, so it would publish coefficients from sites that withhold their evidence, and it lacks the regressions |
| A contributor withholds its evidence | Bundles, and effects from stored families, omit the plan and all family answers | Omitting only the plan: each signed answer quotes its query |
| The date of a site's records in the graph | Stated, except for a one-off export | Always stated: `run --seed` would give other bytes on another day |
| How `reference` finds a group of additions | By its noisy count, among the given exports in order | By its id, which covers the site's reservation. The reference would need the site's ledger |

A failure must not change what another site is asked, but whether a site has failed depends on what it is asked. `Enrolment` therefore decides with the
failures of its previous pass, and counts a site as pending for one more pass whenever that set changes.

## What the tests found

- With no schedule count in the offers, four of five refreshed sites were no quorum for a new plan, because an unknown count weighed nothing.
- One site's answer with extreme values, which passed every check of its form, gave a coefficient of 10⁹. The query was then invalid, and the search failed
  for everyone. Coefficients are now clipped to the query's limits, and the fuzz test derives both rounds.
- Three fields of a test record are functions of the summary pooled over all sites. For a pair that a withholding site lacks they stayed visible, and
  subtracting the other sites would have given that site's prevalences. They now keep 5 significant bits.
- A cluster of release 0.7.0 with three replicas and three sites was upgraded one process at a time, during a search that waited for row-level answers. The search
  paused, and was published under a new roster once the last site was upgraded. Its bundle verified, and that of the earlier graph named the earlier release.

## Not solved

**A column that is constant at every available site still pauses a search that [requires it](site-failures.md),** if a site that offers it is down before its first answer. The coordinator cannot tell
that from the loss of the only site that measures the variable, which must pause. Only a released marginal separates the two cases. Sending it with the offer, or requesting
it as soon as an offer arrives, would release every export before any search. A steward could then no longer correct a wrong export, or change its price, for 5% of that price.

**A short `site_timeout` can decide the plan's sources.** The first search after an export waits only that long for a slow site, and then derives the plan from a quorum.
The roster version shows it, and the slow site answers the same plan later.
