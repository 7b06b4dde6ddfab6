# One object for each kind of query

## Problem

A query's validation, price, computation and answer check were in three packages, joined by 21 `isinstance` tests on query types. Two of them disagreed about a type that
they did not know. The site treated it as a summary, which is exempt from the quota and from the cumulative noise floor. The coordinator's ledger counted the same charge
against the quota. No existing query was affected, but the family query and fitted effects both add a type. The site and the coordinator also each had their own
quota arithmetic.

## Design

`queries/kind.py` defines `QueryKind`, after OpenDP's `Measurement`, which joins a function with its privacy cost. `queries/registry.py` lists the four kinds.

| Member | What a new kind gets if it says nothing |
|---|---|
| `validate_query`, `compute_rho`, `sensitivity_argument`, `compute_answers`, `check_answer` | They are abstract, so it cannot be instantiated |
| `prerequisites` | The count. The site adds that query, and so the cohort's gate, to every batch regardless |
| `quota_class` | `metered`. It cannot be overridden |
| `compute_count_precision` | 2 rho, which bounds the precision of any count in any Gaussian release |

A kind enforces nothing itself:

- `Releaser` charges every metered query against the quota, through `queries/quota.py`, which the coordinator calls too.
- `Releaser._check_total_precision` adds the precision of all metered answers as if they gave the same count. Only a batch of tables and regressions is exempt, because
  those have their own accounting for each cell.
- `executor` gives a query one mechanism, so it cannot spend its rho twice. It refuses to hand over an answer that is no declared prerequisite, because that answer
  would shape the release without a charge. It discards the answers of a kind that read records without adding noise and applying a count gate.

`tests/site/test_new_query_kind.py` defines a minimal kind and sends it through a running site's `Releaser` and ledger. It stops at the quota, at the floor, and at a cohort of 9 records.
Four faulty variants release nothing and are charged nothing.

## Options

| Option | Result |
|---|---|
| A table of functions for each concern | It keeps the concerns apart, and a missing entry shows only at run time |
| Methods on the query records | `protocol` is the lowest layer, and would have to import the kernels |
| A quota class that each kind declares | A ledger entry has only query ids. The coordinator classifies them by `SUMMARY_QUERIES`, so a declaration could disagree with it again |
| A floor contribution for each cell | It depends on the marginal answer, which must be charged first, and on earlier queries, which the ledger must list. That is the machinery that is about to be deleted |
| **One number, known before any record is read** | Chosen. A kind that needs finer accounting does it inside its own release, as the family query does |

The first proposal for the floor was a precision for each pair of variables. It was dropped when it became clear that a kind can take its share of the floor as an input, and raise its own noise.

## Checks

824 answers of 8 sites, with noise, have the same bytes as in 0.6.0: each site's count, marginals and moments, and 100 random tables and regressions.
An exploratory batch that exceeds only the official quota is still refused, but the message now names the exploratory quota, which the official one limits.

## Limits

- The executor's monitor catches omissions. It cannot show that a kind gates the right groups, or that its stated sensitivity is true. Each kind needs its own test on neighbouring cohorts.
- The ledger holds only the rho of a paid query of a new kind. A later query of such a kind counts it at 2 rho, which is safe but would refuse a second family round.
  A later table counts it as a table of unknown variables, at 1.7 rho. Both go when ledger entries record a floor share (`epochs.md`).
- `isinstance(query, RowLevelQuery)` remains where the ledger lists tables and regressions, and for their per-cell floor: in `release.py`, `answering.py`, `answer_index.py` and the worker's warm-up.
  Those lines are deleted with that kind, and none of them exempts another kind from a limit.
