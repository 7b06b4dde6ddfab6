# Finds in the fixes of 0.11.0

Run a script as `python SCRIPT FEDCAUSAL [--control]`, with `tests/cases/clients` and `tests/cases/operator` on PYTHONPATH. It exits with 1 while the bug is present.

## 1. The quorum check gives a withheld site's count in a population

- **Script:** `quorum_reveals_withheld_count.py`
- **Promise:** docs/evidence.md, "Withheld answers": the count is concealed, and so are thresholds that permit a bisection.
- **Trigger:** North has `--no-evidence`, and one other site has not approved the population. An analyst submits 26 free exploratory searches, bisecting `quorum.record_fraction`.
- **Expected:** Nothing about north's count.
- **Got:** The exact concealed count, 19,143 (true: 19,067), in 3 s.
- **Cause:** `find_quorum_failure` no longer prints the share, but still compares it with any float. `check_thresholds` restricts only `thresholds`. With several withholding sites it gives their sum.
- **Caused by the fix:** No. e4f03945 is incomplete.

## 2. `%Y%m%d` reads a date of six digits as a day of the first century

- **Script:** `short_date_read_as_first_century.py`
- **Promise:** docs/data.md: a value that does not have the `date_format` is refused.
- **Trigger:** Some dates have only a year and a month (`201205`), or the years have two digits (`140320`).
- **Expected:** Exit 2, as in 0.10.0.
- **Got:** Exit 0 and no warning. `201205` is 5 December of the year 20, and `140320` is in the year 14.
- **Cause:** `_parse_formatted_day` calls `zfill` also if the first field is `%Y`, which never loses a leading zero.
- **Caused by the fix:** Yes, ae8818f2.

## 3. A declared missing date is refused as infinite

- **Script:** `declared_missing_date_refused_as_infinite.py`
- **Promise:** `missing` in the mapping file; S18 for an export that 0.10.0 froze, since a recovery uses the same reader.
- **Trigger:** A `timestamp[ns]` column has pandas' `Timestamp.max`, and the mapping has `missing = ["2262-04-11"]`.
- **Expected:** 2,000 missing values, as in 0.10.0.
- **Got:** Exit 2, "the date is infinite". The suggested `out_of_bounds = "missing"` also hides real errors.
- **Cause:** `_convert_typed_dates` raises before `_missing_days` is applied.
- **Caused by the fix:** Yes, ae8818f2.

## 4. An export with every patient twice is accepted

- **Script:** `copies_pass_if_times_distinguish_patients.py`
- **Promise:** D6. The site then has twice the sensitivity that its noise assumes (P3, P4).
- **Trigger:** Only the follow-up times tell patients apart: an age in years, three binary variables and four events, as in a typical OMOP study. Each row occurs twice, with or without a `patient_id` that numbers the rows.
- **Expected:** Exit 2, as in 0.10.0: "about 7,194 of the export's 20,000 records repeat another record".
- **Got:** `site snapshot` exits with 0.
- **Cause:** `check_one_row_per_patient` drops every time column. Keeping them all in one half, or keeping one, may serve both cases (not tried).
- **Caused by the fix:** Yes, fdb94b5a.

## 5. The restore refuses a backup that exited with 0

- **Script:** `restore_refuses_successful_backup.py`
- **Promise:** O1; docs/audit.md: a backup repairs a damaged block, or exits with 3.
- **Trigger:** One bit of a row's `digest` flips in the backup's `trail.sqlite3`. All replicas are intact.
- **Expected:** The next backup repairs the row, or fails.
- **Got:** Later backups exit with 0. `cluster restore` exits with 2, "1 blocks differ from their digests". Once the replicas are lost, the only remedy that it names is to drop the whole trail.
- **Cause:** `has_intact_copy` finds the block by its content's digest, but nothing deletes or corrects the damaged row. `check_audit_trail` refuses any damaged row.
- **Caused by the fix:** Yes, a66ff9f1 with fdb94b5a.

## 6. A replica never repairs a digest that is no longer UTF-8

- **Script:** `damaged_audit_digest_is_never_repaired.py`
- **Promise:** A8, and the repair of a66ff9f1.
- **Trigger:** The highest bit of one character of a `digest` flips at one replica.
- **Expected:** A repair from the peers.
- **Got:** The replica answers `GET /v1/audit/blocks` with 503 from then on. `cluster audit` exits with 0 and a warning, and `cluster status` is healthy.
- **Cause:** `read_page` casts only `content` to BLOB, so sqlite3 raises before the row can count as damaged.
- **Caused by the fix:** No. a66ff9f1 is incomplete.

## 7. After the upgrade, an OMOP site cannot recover from its unchanged database

- **Script:** `omop_export_is_not_recovered_after_upgrade.py`, with `--earlier FEDCAUSAL_0_10_0`
- **Promise:** S18; docs/omop.md: lost records return at no charge if `site snapshot` gets the same rows.
- **Trigger:** 0.10.0 froze a study file without `--save-export`. The site is upgraded, and loses its records.
- **Expected:** A recovery.
- **Got:** Exit 2, "the dictionary requires study file ...". After the operator's `set-dictionary`, which the error asks for, the snapshot succeeds. But every site is then `other_study_file`, and the identical rows wait until next year or cost rho 0.125.
- **Cause:** `EXTRACTION_VERSION` 2 changes every digest, and the digest's check precedes `recover_from_copy`. The new digest is intended, but CHANGELOG.md has no upgrade step for it yet.
- **Caused by the fix:** Yes, ae8818f2.

## 8. After a second restore, the late scheduled search fails and is not repeated

- **Script:** `second_restore_fails_scheduled_search.py`
- **Promise:** R17; docs/operators.md: schedules "submit a search that fell due since the backup under a new id".
- **Trigger:** One backup is restored twice on one day, and the first restored cluster has published the late search.
- **Expected:** The day's graph.
- **Got:** The search fails with "the search's id was in use before a restore or rollback". No other is submitted. No id names two graphs.
- **Cause:** Both restores choose `NAME-DATE-HHMM`. The sites' receipts then retire it, after `handled_until` has advanced.
- **Caused by the fix:** No. 06d64534 is incomplete.

## 9. The restore calls a killed replica's intact trail damaged

- **Script:** `restore_refuses_trail_of_killed_replica.py`
- **Promise:** The restore's own remedy: "Replace backup/audit with that of a replica".
- **Trigger:** The replica was killed before its trail's first SQLite checkpoint (about 4 MB of writes).
- **Expected:** A restore. `PRAGMA integrity_check` passes.
- **Got:** Exit 2, "is damaged: no such table: blocks".
- **Cause:** `check_audit_trail` opens the file with `immutable=1`, which ignores the WAL. After a checkpoint it would skip the WAL's blocks instead.
- **Caused by the fix:** Yes, fdb94b5a.

## Test reviews

- **`test_failures_of_the_leader_and_of_sites_cause_no_second_charge`:** Stricter, and both kills are certain. `run_fits` no longer waits across a failover.
- **`test_leader_failover.py`:** As strict. The workers run during `sleep(0.02)`, so a descheduled test can still miss the fault, but it then fails.
- **The same race, and silent:** `tests/system/test_studies.py:104` and `tests/system/test_populations.py:112` kill after a poll sees a charge. Nothing holds the search, or asserts that it was unfinished.
- **`test_bundle_is_refused_while_the_explanations_fail_and_whole_afterwards`:** As strict, for the reversed promise. It does not cover the report.
- **`test_omop_extraction.py`:** It caught 6 of 6 mutations of the new rules. It no longer covers `death` as the index event, and exempts `device 0` and `device 2` from the variation check in all four cases.
