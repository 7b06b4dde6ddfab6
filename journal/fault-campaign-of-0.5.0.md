# The fault campaign before release 0.5.0

A small campaign on one machine, with up to four runs at a time. `upgrade` started from 13145bf.

| Product | Checker | No violation | Violation |
|---|---|---|---|
| 129580b; 53c612a | Earlier rules | `none` 50000; `mixed` 40012 | |
| 5ccc2d4 | Earlier rules | `restore` 50004, `combined` 50006, `disk_wipes` 50008, `impaired` 50010, `nightly` 50012, `clock_jumps` 50014, `mixed` 50019 | `slow_parts` 40014, `upgrade` 50002, `failover` 50016, `site_failures` 50018 |
| About 5ccc2d4 | New rules | `archive` 50020, `forced_removal` 50024, `minority_override` 50026 | |
| f192404 | New rules | `archive` 50028, `upgrade` 50002 | `none` 50001 |
| ad2f5e1 | New rules | 25 runs of 14 profiles, seeds 60000 to 60012 and 60101 to 60113 | `combined` 60102 |
| 0d41275 | With the rule for wiped sites | `combined` 60200, 60301; `mixed` 60202, 60302; `nightly` 60201, 60303; `site_failures` 60304 | |
| 5c157b2 | With that rule narrowed | 18 runs of all 14 profiles with faults, seeds 61001 to 61018: 484 faults and 479 graphs, 224 of them with skipped tests | |

`archive` 50020 moved no search and 50028 one, because their first graphs took 132 and 84 s.

## Findings

| Finding | Outcome |
|---|---|
| 40014, 50001, 50016, 50018: searches paused with "no available site holds planted_sparse". Two runs had no graph | Fixed for a site that is over budget (`bugs/quorum-undercounts-a-missing-site.md`), and for one with any answer about its snapshot. **Open** otherwise. Every site offers that variable with 9 values. Since 53c612a, a site that is absent before its first answer is taken to measure all that it offers, which prevents a false edge. So a column that is unusable everywhere pauses each search of that variable until the site answers. The rule is unchanged, and reports it |
| `combined` 60102: additions arrived late (P10) | The checker's error. A wiped site holds new additions back while it awaits the charged ones. The rule now accepts that, and a reviewer narrowed it to faults before the offer. A second reviewer found it still weaker than before: it has no deadline, and accepts an understated number of additions. Only the site's tests check those |
| `upgrade` 50002: a refusal was "not exactly a message of the protocol" (P3) | The checker's error. It let an earlier release omit only top-level fields, and `Refusal` has a new one. An unknown field is still reported at any depth |
| `mixed` 40012, [the late exit](fault-campaign-of-0.4.0.md) | Did not recur in one run. Still not traced. The recorded time is when the single-threaded supervisor noticed the exit, which can be later than the exit |
| `slow_parts` 40014, the unnamed link | Still not traced: the pause above ended the run before any fault |

## New rules

| Subject | Rule |
|---|---|
| Archives | A search may be missing only after the archive has its bundle. That bundle verifies, withholds nothing and has the graph that was read. The archive has every test of a roster without a search. No run withholds evidence |
| Forced removal | A survivor holds every confirmed write by construction, so all rules for lost data apply unchanged |
| A minority's override | A token alone is refused. The majority keeps confirming writes, and adopts no removal |
| After the faults | A new search finishes, and excludes a site only for its budget or size. `cluster status` becomes healthy within 60 s, and a write then succeeds |
| Skipped tests | Each needs a cohort that holds its variables, had no stored answer, and had refused it or spent its quota before the publication. One spent cohort used to excuse all |
| Reserves | Only cohorts of 0.1.0 are exempt |
| Exclusions in an upgrade | Only if the answer version changed; `site_error` only after a refusal that names the version |
