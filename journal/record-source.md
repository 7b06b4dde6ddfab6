# One interface for files and other sources

## Problem

The snapshot code took any `CohortTable`, and hashed identifiers and looked for missing-value codes only if the table was a file export. A SQL source that implemented
`CohortTable` would have been frozen without either check, and without an error.

## Options

| Option | Result |
|---|---|
| Add identifier and validation methods to `CohortTable` | Not built. Each source would implement the checks again, and could leave them empty |
| Refuse any table that is no export | Not built. Simulations and most site tests freeze generated tables, so they would need an exemption that a new source could use too |
| A source delivers only raw Arrow columns; one class maps and validates them; any other table is adapted to a source | Chosen |

`RecordSource` has a name, a provenance and parts. `FileSource` and `ArrowSource` implement it. `MappedSource` matches the columns to the dictionary and to `patient_id`.
The site's entry points call `adapt_table` first, so the code behind them has one type and no branch. `tests/ingest/test_record_source.py` streams a SQLite query in
batches: it gives the digest and the identifier hashes of the same rows as CSV, and the same refusals.

## What a database source must provide

The site reads a source several times: to freeze it, to hash the identifiers, and for some checks. A query must therefore run in one repeatable-read transaction, with a fixed order.
A changed row count between the first two passes is refused. `Provenance.location` is stored, so it must hold no password. Hashing during the freeze would save one pass; that is not built.

## Additions need identifiers

`--assume-disjoint` let a steward add records without identifiers. The site then guessed from the values whether they repeated an earlier addition: by equal columns at equal row
counts, and by the file's modification time. A repeat with one row less and one changed column passed, and its patients were released twice. Each wider comparison leaves another such repeat.

`--add` now needs `patient_id` in every cohort that has records, and both guesses are deleted. The checks for exact copies stay, because a new pseudonym for each export defeats identifiers;
with a changed column too, such a repeat passes. Identifiers are no part of a cohort's id, so repeating the earlier exports with `patient_id` costs nothing
(`test_cohorts_without_identifiers_gain_them_at_no_charge`). The option is hidden and has no effect, so a job that already has identifiers keeps running.
