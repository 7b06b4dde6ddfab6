# Audit of the test changes and the access code of 0.9.0

A model that wrote none of the release compared every change to an existing test, to `testbed/` and to `checker/` since 0.8.0 (23f69ef) with the reasons that their authors gave.
It then read the code for roles, sign-in, studies, the audit trail and the OMOP compiler.

## Checks that had become weaker

| Change | What it let pass | Now |
|---|---|---|
| `find_errors` left a graph's `latent_variables` out of the true graph | A defect that drops all tests of a variable would have excused every false edge through it | A case declares its `unreleased_variables`, and only those are left out. One case does |
| No variable is required by default, and no search of the checker required one | The pause for a lost variable was never checked under faults | Every second search of the workload requires all variables |
| The expected failure `test_column_that_is_constant_everywhere_pauses_no_search[site_error]` passed only under the new default | With a required variable, [the search still pauses](bugs/quorum-undercounts-a-missing-site.md) | That case is a strict expected failure again, with a known issue |
| After an upgrade, a new graph with the plan of 0.8.0 may be `INCOMPLETE` | Nothing else: the test requires `plan` to be the only unchecked part, and adds a comparison with `reference`. But only 0.8.0 can check the derivation | Kept, and listed as a known issue. No test runs the documented comparison of `plans/` |
| `test_no_forks.py` lists three more modules | See below | Kept, with a fix and three more tests |

Two defaults promise less than in 0.8.0: a search publishes and names a lost variable unless it is required, and a silent site is left out after 20 s instead of 300 s. Most coordinator tests set the earlier rules.
The new ones have their own tests, and the checker covers both. The audit ends at commit 660826dd.

## Changes that lose nothing

- The other removed `xfail` marks leave the data, seeds and limits as they were. `test_noise_gives_no_false_tail` now reads the distribution that `effect` uses, which was the subject of the bug. A site's own features can still have the false tail.
- One test was renamed, because its measure is now called a rate ratio. Its limits are the same.
- The checker accepts a concealed graph without its data checks, and rejects one with them. That rule had been written twice, and one copy is removed.
- The checker judges a pause for a new query plan by the official quorum, which is the quorum that the pause names.
- `wait_for_computed_graph` waits for a further condition, and the assertions after it are the same.
- `test_gram_of_mostly_missing_panels_equals_integer_arithmetic` and the warm-up test follow new interfaces, with the same comparisons. The only name that left `serialized_names.txt` was that of a worker message.

## Forks

The rule existed because [a child inherits held locks](bugs/report-forks-threaded-process.md). Both new forks are in processes that use no SQLite database, and both repeat the work of a child that stalls. So an inherited lock costs up to 60 s, and no result.
The plan check of `verify` has no timeout, and forks only without other threads. Children exit when their parent or replica is killed.

`ForkedMap` had another defect. Its children shared the result pipe of a `ProcessPoolExecutor`. If one was killed in the middle of a result, as after an error or Ctrl-C in the caller, the executor's thread waited for the rest, and the caller could never exit.
With results of 20 MB, 4 of 4 runs hung. Closing the pipe would need the executor's private fields. Instead, each child now appends to its own temporary file, and the caller needs no thread or lock. The effect on the time of a report was not measured.

## The tables' half of the floor share

The factor enters both the multipliers and the noise, so it halves the precision. An optimizer then searched for queries whose joint precision most exceeds the sum of their own, by the formula of `contingency_floor.py`.
It covered plans that treat all variables alike, with a free weight for each table size.

| Variables | Levels | Queries | Largest gain found |
|---|---|---|---|
| 8 | 2 | 2 | 1.72 |
| 8 | 2 | 3, 4 and 8, each with one table size | 1.70 |
| 10 and 16 | 2 | 2 | 1.16 and 1.00 |
| 7, 6 and 4 | 3, 4 and 8 | 2 | 1.66, 1.51 and 1.25 |

All are under the factor of 2. This is no proof: asymmetric plans, and tables beside other kinds of query, were not searched.

## Access

**A user of single sign-on could neither join nor leave a study.** The name `oidc/USER` has a slash, so no route matched it. With a provider set, any name without the prefix was accepted, so `study remove default alice@example.org` reported success and left her access.
Such names now travel in a request body, and other unknown names are refused. Test: `test_operator_changes_the_studies_of_a_signed_in_user`.

Reading found no defect in the roles, expiry, the validation of ID tokens, the keys of the shared caches, or the secrets in the audit trail and the logs.
Names with quotes, backslashes, comments and line breaks stayed one literal or identifier in the OMOP query of both dialects.
A change of a user's groups takes effect only at the next sign-in, and a backup holds the webhook's URL. The manual states both.

## After the audit

The serving check's pattern has `estimate` again; no run has used it since. The tests of the early vote left with [that mechanism](old-clusters.md#the-early-vote-was-removed).
Their successor requires that an empty replica does not vote before it holds the archive, and the object store's outage test now requires the same. Nobody has checked those two independently.
`test_removed_edge_and_changed_mark` took the graph's second pair for an adjacent one, and that pair became `unresolved`. It now selects adjacent pairs, with the same assertions.
