# Finds: clients and connectors, second round (0.10.0, 70a06242)

Run `python SCRIPT FEDCAUSAL [--control]` with the product's Python.
`cluster_setup.py` and `date_harness.py` are shared code. Each script exited with 1 in at least 2 of 2 runs, and its control with 0.
Causes are under `src/fedcausal/`. Finds 3 to 6 have 3,000 rows, and `site check` exits with 0 and no warning.

## 1. On a bundle, `test` reverses the graph's own separation after a plan source leaves with `--no-evidence`

- **Kind:** wrong answer. **Promise:** B3, B9, P1 (one result for a roster's test), P9.
- **Trigger:** a site that contributed to the plan runs `site approve --no-evidence` and `site withdraw`. The next graph is downloaded, and a reader runs `test x y --given u,v -g ./results`.
- **Expected:** the graph's test, or a refusal, as when the withheld site is in the roster. The bundle holds that family test.
- **Got:** exit 0, no warning, `dependent` with log p -725. The graph separates the pair by that set, and the cluster says `independent`. (u times v causes both.)
- **Cause:** `evidence/concealment.py`, `Concealment`, ignores a withheld site outside the roster, so `cli/analyst_source.py`, `FileSource.decide_tests`, refuses nothing. The bundle has no plan, so `independence/inspection.py`, `resolve_key`, silently takes the moment test.
- **Script:** `withheld_plan_source_reverses_offline_test.py`.

## 2. On that bundle, `graph stability` silently omits the edges

- **Kind:** wrong answer. **Promise:** B3; analysts.md, "Reading a graph".
- **Trigger:** as in find 1, then `graph stability ./results`.
- **Expected:** an entry for each of the 11 adjacent pairs, or the warning "not assessed".
- **Got:** "0 of 0 edges hold without any one site and under stricter thresholds", no unstable edge, no warning, exit 0. `--json` prints `[]`.
  With the withheld site in the roster, the warning miscounts too: "not assessed: 16 edges", where none of 18 adjacent pairs was assessed (seen once).
- **Cause:** `evidence/explanation/stability.py`, `assess_adjacencies`, drops each edge with an unreadable test. `cli/analyst_graph.py`, `show_stability`, counts only edges with the flag `concealed`, and `all([])` makes the result complete.
- **Script:** `stability_omits_edges_without_warning.py`.

## 3. A Parquet INT96 placeholder of 9999-12-31 is read as 1816-03-29

- **Kind:** wrong answer. **Promise:** D1, D2; data.md, "list a placeholder such as 9999-12-31 under `missing`".
- **Trigger:** INT96 timestamps, the default of Spark, Hive and Impala, with `missing = ["9999-12-31"]`.
- **Expected:** 9 missing values, as with INT64. **Got:** 9 dates in 1816. With 25 such rows the export is refused for a value that it does not hold.
- **Cause:** `ingest/sources/parquet_part.py` opens the file without `coerce_int96_timestamp_unit`, so nanoseconds overflow outside 1677 to 2262.
- **Script:** `int96_placeholder_date_overflows.py`.

## 4. A placeholder under `missing` is ignored if it has a time of day

- **Kind:** wrong answer. **Promise:** D1, D2; data.md, "Dates".
- **Trigger:** a CSV file has SQL Server's `1900-01-01 00:00:00.000`, and the steward copies that text to `missing`.
- **Expected:** 9 missing values, or a refusal of the mapping. **Got:** 9 dates in 1900.
- **Cause:** `ingest/mapping/dates.py`, `DateConverter`, removes the time from the export's texts but not from `missing`, and suppresses the parse error.
- **Script:** `missing_timestamp_is_ignored.py`.

## 5. Two-digit years put dates a century into the future

- **Kind:** wrong answer. **Promise:** D1, D7 (no guessed origin). data.md refers to `strptime`, but states no century rule.
- **Trigger:** birth dates of 1940 to 1999 in Oracle's default DD-MON-YY, with `date_format = "%d-%b-%y"`, and no declared bounds.
- **Expected:** the dates, a refusal or a warning. **Got:** 1969 to 2068. Half of the patients, the oldest, become the youngest.
- **Cause:** `ingest/mapping/mapping_file.py`, `_convert_entry`, accepts `%y`. `DateConverter` takes Python's pivot of 69, and accepts dates in the future.
- **Script:** `two_digit_year_is_read_in_future.py`.

## 6. A `date_format` that cannot give the month is accepted

- **Kind:** wrong answer. **Promise:** D1, D7.
- **Trigger:** calendar weeks such as `2024-W28` with `"%Y-W%W"`, or the typing error `"%d/%M/%Y"`.
- **Expected:** the week's day, or a refusal. **Got:** every date of the year is 1 January, or in January. The site's seasons are lost.
- **Cause:** `_convert_entry` requires only a year. `strptime` ignores a week without a weekday.
- **Script:** `date_format_discards_week_and_month.py`.

## 7. A repeated `--where` or `--required-variables` drops all but its last value

- **Kind:** wrong answer. **Promise:** D12, R15; tests/cli/test_dropped_settings.py, "applied or refused, never dropped".
- **Trigger:** `population define older_women --where 'female = 1' --where 'age >= 65'`, or `--required-variables stroke --required-variables ldl`. `--given` and `--exclude` add up in this form.
- **Expected:** both, or exit 2, as for `--variables`. **Got:** exit 0. `older_women` is `age >= 65` for good (the command prints that). The search requires only `ldl`, which it does not print.
- **Cause:** `cli/repeated_options.py`, `_CUMULATIVE_OPTIONS`, lacks both.
- **Script:** `repeated_option_drops_values.py`.

## 8. A download over a saved verifier makes an intact bundle `FAILED`

- **Kind:** wrong answer. **Promise:** E1, E10 ("replaced together").
- **Trigger:** `graph download --with-verifier -o results`. The operator updates one dependency, and the next `search submit -o results` runs. By the code, a release with unchanged dependencies does the same. The script changes only certifi's version metadata.
- **Expected:** `CONSISTENT`. **Got:** exit 1, "the verifier beside the bundle is not the one that the manifest names; do not install it".
- **Cause:** `evidence/bundle/verifier_files.py`, `remove_other_verifier`, removes only the file that differs, and `verify` then reports it as missing.
- **Script:** `download_leaves_partial_verifier.py`.

## 9. With an IPv6 range in `NO_PROXY`, the webhook delivers nothing and reports no failure

- **Kind:** other broken promise. **Promise:** O18; operators.md, "`cluster webhook` shows ... the last failure".
- **Trigger:** the replica has `NO_PROXY=localhost,10.0.0.0/8,fd00::/8`, as on a dual-stack network, and an HTTPS webhook.
- **Expected:** a delivery, or exit 1 with the cause. **Got:** none in 20 s, `cluster webhook` exits with 0, and the log gets a traceback every second.
- **Cause:** `coordinator/notifications/notifier.py`, `_post_notification`, does not catch what `httpx.AsyncClient` raises for proxy settings (`InvalidURL`, `ValueError`, `ImportError`). `transport/channels.py` does.
- **Script:** `webhook_fails_without_error.py`.

## 10. Webhook events are not in the order in which they happened

- **Kind:** other broken promise. **Promise:** O18, "in order".
- **Trigger:** a later search is published before an earlier one, within the same scan of 1 s. No fault is needed.
- **Expected:** the order of `finished_at`. **Got:** the order of submission. It also occurred twice in 51 publications of the fault run.
- **Cause:** `coordinator/notifications/conditions.py`, `iterate_search_conditions`, follows `state.searches`.
- **Script:** `webhook_reorders_events.py`. It depends on timing, and makes 25 attempts.

## 11. A study file cannot declare a cut point of `index_date`

- **Kind:** other broken promise. **Promise:** D12; omop.md, "Every variable also takes ... `cut_points`"; populations.md, "Continuous, count or date".
- **Trigger:** `cut_points = ["2020-03-01"]`, `[2020-03-01]` or `[18322]`.
- **Expected:** a population of a calendar period. **Got:** exit 2 for each.
- **Cause:** `ingest/omop/study_file.py` accepts only numbers, and `study_dictionary.py`, `_build_row`, passes them to a parser that needs YYYY-MM-DD.
- **Script:** `study_file_refuses_date_cut_points.py`.

## 12. `fedcausal run` fails if `FEDCAUSAL_STUDY` is set

- **Kind:** other broken promise. **Promise:** studies.md (the variable applies to commands with a credential), M2.
- **Got:** exit 4, "the caller belongs to no study 'renal'", from its own temporary cluster. **Expected:** a graph.
- **Cause:** `simulation/local_search.py` creates its `Client` without `study`.
- **Script:** `run_fails_with_study_variable.py`.

## 13. A test key with `regression` of 2^64 gets status 500

- **Kind:** other broken promise. **Promise:** C5.
- **Expected:** 400 with a JSON `detail`, as for 2^40. **Got:** 500 in plain text. The Python client retries, and raises `UnavailableError`.
- **Cause:** `TestKey.regression` has no bound, and the replica encodes the task as MessagePack before the worker checks it.
- **Script:** `large_regression_index_gives_500.py`.

## 14. An export's directory that is named as `.` is read without its mapping file

- **Kind:** wrong answer. **Promise:** D1; data.md, "Save it as `NAME.mapping.toml` beside the export or its directory".
- **Trigger:** `cd north`, then `site check ../site .`, with `north.mapping.toml` beside the directory. By the code, a first `site snapshot` does the same.
- **Expected:** a largest creatinine of 176.8, as with `../north`. **Got:** 2, and exit 0. The only sign is the line "Mapping file: none".
- **Cause:** `ingest/mapping/mapping_file.py`, `get_mapping_path`, looks for `./.mapping.toml`. `ingest/sources/sidecars.py` does resolve such a name.
- **Script:** `dot_directory_ignores_mapping.py`.

## 15. `reference` deletes the bundle that it was given

- **Kind:** lost data. **Promise:** B3. E10 covers only downloads, but `graph export` and `dossier` refuse to overwrite their input.
- **Trigger:** `run study -o results`, then `reference study --roster-from results -o results`.
- **Expected:** a refusal. **Got:** exit 0. `evidence.zip` is deleted, and `graph.json` is replaced by the noise-free graph. The run's cluster is gone, so that was the only copy.
- **Cause:** `cli/local.py`, `reference_command`, unlinks the output directory's bundle without comparing it with `roster_from`.
- **Script:** `reference_deletes_its_input_bundle.py`.

## What held

- A fault run of 200 s: five Python clients, a steward who changed consent 14 times, and 19 kills and pauses of one or two of three replicas.
  No confirmed search or schedule was lost, no test, bundle or report changed, no confirmed `--no-evidence` was missed, and no graph was stale.
  Every publication reached a receiver that refused 10% of the deliveries, and no log had its URL.
- The cluster and the bundle gave equal graphs, descriptions, effects, adjustments, tests and stability for `fci`, `pc`, `iod`, a population, `--stored-only` and a subset,
  with no, one or all sites withheld, and with a withheld site that joined later. Finds 1 and 2 and the first lead are the exceptions.
- `verify` never failed an intact bundle of these, also with 5,000 ad-hoc tests, derived variables, nested subgroups, events and random variable sets.
- With all sites withheld, 25 responses had no test statistic. The report's embedded data was not examined.
- 1,200 random requests for effects, prices, descriptions, adjustments and dossiers, and 18 extreme search settings, gave no 500.
- SAS and Stata dates and placeholders, concatenated gzip, bzip2, zstd and LZ4 streams, and 44 endings of an SQL statement were read correctly.

## Untried leads

Seen once, without a script:

- With a withheld site, offline `explain` of a separated pair omits its separating test, which the cluster shows.
- `evidence.md` says to omit the line of a site that was revoked before the search. If it was a plan source, that gives `INCOMPLETE`.
- A Parquet timestamp in Europe/Berlin after 2037 ignores summer time, so one at 00:30 is a day early.

By reading only:

- `graph export --format dot --undetermined-as absent` drops unresolved pairs without the warning.
- A numeric 2024.10 with `date_format = "%Y.%m"` becomes January.
- In find 9, a malformed `HTTPS_PROXY` may put the proxy's password in the log. `openid_connect.py` creates its client in the same way.

Not tried: PostgreSQL's row-level security, a hot standby, PgBouncer, a stalled database connection, the R example, and network partitions under client load.
