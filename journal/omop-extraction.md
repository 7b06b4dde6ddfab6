# One study file for OMOP databases

## Problem

A site could read only files. For 9 variables of Eunomia's GiBleed sample, a steward wrote 31 lines of SQL for one database, and decided every definition alone.
Prior aspirin was 72% with descendant concepts and 0% without. Three sites with three such variants were accepted without a note.

## Who holds the definitions

| Option | Result |
|---|---|
| The dictionary carries the whole study, and sites fetch it | Rejected before building. A nightly `snapshot` would extract whatever the coordinator had put under an approved name |
| The digest is among the definitions that a cohort's signature covers | Rejected. The vocabulary and the cut-off date differ between sites, and a consortium with some files and some databases could not use it |
| The steward passes the file, the dictionary has its digest, and each cohort has an `Extraction` | Chosen |

The coordinator stores one signature for each cohort id, so the extraction is part of the id. A new cut-off date therefore makes equal values a refresh. Cohorts without an extraction keep their ids and signatures.
The cut-off date comes from `cdm_source`, because the latest date of any record is one patient's value. Additions are refused, because their cut-off dates would show when a site added patients.

## The shape of the query

A query with one column for each variable evaluates all its aggregates for each record, and PostgreSQL limits it to 1,664 columns. The compiled query returns `(person_id, variable_index, value)`, ordered by patient,
and NumPy builds the columns in batches of at most 64 MB. SQLGlot quotes the names and writes the dialect. Ibis was not tried.

Seconds for a million patients and 300 variables, in three alternating runs on 3 cores (`benchmarks/omop_extraction.py`). All results were equal. Tests ran at a low priority on the same cores during PostgreSQL's second round.

| Query | PostgreSQL 15 | DuckDB 2.0 |
|---|---|---|
| Compiled | 49.2, 59.2, 50.4 | 7.9, 8.0, 8.1 |
| Handwritten, one array for each patient and table | 59.3, 60.9, 57.2 | 18.0, 18.7, 17.5 |
| Handwritten, one filtered aggregate for each variable | 81.7, 95.2, 90.3 | 42.4, 44.4, 43.2 |

The first version took 9.4 s for 100,000 patients on PostgreSQL, against 4.2 s for the arrays. It had one table of all variables, which the planner scanned again for each patient, and the planner joined records to patients before it filtered their concepts.
It estimates one row for 6,001 concepts, and 12 for 200,000 patients. Each group of variables now has its own `VALUES` list, and the session keeps the written join order.

One run each, with 200,000 patients:

| Session | Seconds |
|---|---|
| All settings | 8.1 |
| Without `enable_nestloop = off` | Over 40, when it was cancelled |
| Without `join_collapse_limit = 1` | 12.6 |
| Without `work_mem = '128MB'` | 9.2 |
| Without `jit = off` | 8.4, which is within the noise |
| The handwritten arrays, with and without all settings | 12.8 and 12.1 |

The generated tables have no indexes, and their vocabulary has 47,000 ancestor rows. A full vocabulary, and a small cohort in a large indexed database, were not measured.

## GiBleed

With the cut-off date 2019-07-03, the last day of any observation, a study file of 12 lines gives the handwritten query's 2,630 patients and all 9 columns, on DuckDB and on PostgreSQL.
With the default, the sample's release date of 2019-05-25, 4 follow-up times differ, because the handwritten query has no cut-off date.

## What failed

- Refusing every concept that the vocabulary lacks refused GiBleed, whose trimmed vocabulary has no genders. A demographic concept now gets a warning.
- A window of 999 days gave a heap at 999, which the site refused as a code for missing values. The horizon is now a valid value of its time column, in every export.
- In DuckDB, the handwritten query with `x = ANY(list)` did not finish within the 90 s of a trial with 100,000 patients. It uses `list_contains` there.

## Other ways to reach a database

Tried with `site check --sql` on PostgreSQL 15 and 3,000 patients.

| Setting | Result |
|---|---|
| PgBouncer 1.18, session or transaction pooling | The same records |
| PgBouncer, statement pooling | Refused with its message, since the site needs a transaction |
| A hot standby | The same records. A conflict with recovery during the query is refused with the server's message |
| Row-level security | The 2,000 rows that the role may see. `row_security = off` would refuse the query, but a policy is also how a hospital removes patients who opted out, so the manual states it |
| A stalled query | [Ignored signals](bugs/stalled-query-ignores-signals.md) |
| An unused INTERVAL column | Accepted |
| A sort of 30 million rows with keys of 64 bytes, in DuckDB's 2 GB | Accepted, in 41 s on 3 busy cores |
| Two columns `weight` in a subquery | Refused on PostgreSQL. DuckDB itself names the second `weight_1`, which cannot be told from a column of that name |

A full vocabulary was not tried, since it needs a licence from Athena.
