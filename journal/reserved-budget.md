# A budget that searches cannot destroy

[Epochs](epochs.md) have replaced these quotas, and `benchmarks.nightly_cluster` now follows them. The commands below are those of release 0.7.0 or earlier.

## Problem

The site enforced two lifetime limits and nothing else. Every new roster, threshold or subset selects other row-level queries,
so 105 small subset searches with an analyst's credential used a site's lifetime budget, and the official search paused for
good. Honest nightly searches drifted the same way, to rho 0.169 after 18 nights.

## Reserving

| Option | Result |
|---|---|
| Only stop analysts from marking a search official | Nightly drift has no bound, and a dishonest coordinator is unaffected |
| A fixed part for each of five snapshots | Wastes what a quiet quarter leaves, and fails for a ledger that is already part spent |
| **What remains, divided by the snapshots still planned** | Chosen. The site derives it from its ledger, so it needs no new state |

The part is stated for each released cohort, as a quota on row-level queries, so the coordinator can predict a refusal without
knowing which patients a pool holds. The per-patient lifetime check still runs before every charge. Summaries used to count
against the quota of whichever search asked first; a trial on the morning after a refresh would have spent 0.075 of 0.05.

## When a quota ends

The design said that a lack of budget excludes a site or pauses the run. With any cap that cannot meet "no official search
pauses": the queries depend on the draft graph, which changes with every release.

| Option | Why not |
|---|---|
| Exclude the site, or pause | Loses a site's moments, which decide nearly every pair, to save a few row-level tests |
| Run the test on the sites that can pay | A record would depend on ledgers, against P1. A test without the newest pool would also remove an edge that only new patients have |
| Pin each cohort's stored queries in the roster | Sound, but each change makes a new roster version, and every moment test is decided and stored again |
| Ask, and search again after a refusal | Doubles the time of every night after the quota ends. Kept only for races between searches |
| **Skip the test whole, and list it in the graph** | Chosen |

A skipped test is never decided, so records still depend on the roster alone. The list is an input, like the excluded sites,
and `verify` and the reference replay it. The price is that two searches with one roster and settings can differ, if
another search bought an answer between them; both graphs say what they skipped. The coordinator counts a query as free once it
is in the ledger, not once its answer arrives, so a failover between the two selects the same tests.

A stored-only search is the same mechanism with a quota of zero. It therefore reproduces the official graph under the official
settings, which a search with no row-level tests at all would not.

## The official settings

The first guard compared only variable lists, so a trial with `--alpha 0.2` still replaced the graph. Refusing such a search
would break every script that tries a threshold. It now runs as exploratory, which also moves it to the smaller quota. A schedule
is refused instead, because nobody reads its output. We nearly missed the upgrade: stored settings hold the old default depth, so
every default search afterwards would have been demoted. The upgrade records the settings with the new default.

## A refresh that the budget does not cover

Refusing it with exit code 2 deleted the frozen copy, and told only the steward's scheduler. Exit code 0 with a warning would
let a stale site pass for fresh. The refresh is now frozen as a waiting snapshot, so the command did what it was asked. The offer,
`GET /v1/sites` and every graph carry the flag until an approval covers it. Its record count is not stated, because that would be a
charge. It is affordable when its summaries are: a search no longer needs any row-level budget.

## Official searches and skipped tests

In 0.2.0 the drafts of different nights selected different queries. In a year at 10 variables that was stopped on night 262, rho was 0.800, and 55 official
graphs had skipped a test by night 240. Now a nightly search [keeps the queries](nightly-stability.md) of the one before, so all of them together fit
one allowance. The default quota holds 1.5 allowances even after exploratory searches have used theirs, and a merge's holds one.

An official search can still skip a test where it starts anew on cohorts that have paid for other queries: after changes of the official
settings, under another roster without additions, or with a budget below the default. Pausing would then last until a refresh. Instead the graph lists the test, and
calls its pair at most `unresolved`. A separation whose table was skipped stays, with its moment test's bound.

## Measured

`python -m benchmarks.nightly_cluster --rows 600000 --variables 10 --threads 1 --site-timeout 3` runs a year with a real replica
and 40 real sites: four refreshes, each site absent on 5% of nights, and ten exploratory searches a day. One run, of 50 minutes on 4 cores, shortly
before the search of 0.3.0 was final; the sites' schedule, the quotas and the allowance were those of 0.3.0.

| Night | 60 | 120 | 220 | 290 | 365 |
|---|---|---|---|---|---|
| Most rho of any patient | 0.174 | 0.349 | 0.514 | 0.688 | 0.844 |

All 366 official and 3,660 exploratory searches were published. None paused, no official one skipped a test, and no site was excluded: an absent site
owes nothing, because its pool waits and no new query is asked. At 20 variables a night took 8.5 s instead of 4.7 s, and that run was not finished.
