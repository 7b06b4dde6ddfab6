# Ports of the independent reproduction scripts

The independent reproduction scripts were written against 0.3.0 and are not in this repository. Each exits with 1 while its bug is present, 0 when the promise holds,
and 2 on a harness error, which is no pass. `--control` leaves the trigger out. Some fixes refuse a step that a script took for granted.

## Release 0.12.0

### All cases of 0.10.0

A model that wrote none of the product ran all 116 cases (113 scripts) unchanged, on 0e430047 and 6204cbd6, which have the same `src/`. About 9 ran at once on 15 of 32 shared cores, at a load average of 46 to 206 (median 140).
No case exited with 1. The table counts exit code 0 in the first run.

| Group | Commit | Cases | Hold | Hold with `--control`, on 6204cbd6 | Further runs |
|---|---|---|---|---|---|
| `privacy` | 6204cbd6 | 24 | 23 | 23 | The remaining case and control hold when repeated |
| `plan` | 6204cbd6 | 9 | 9 | 9 | |
| `method` | 0e430047 | 22 | 22 | 22 | The 18 with `--seed` hold on 7301 and 7302 |
| `evidence` | 0e430047 | 14 | 13 | 13 | The port of the last holds, also with `--control` |
| `effects` | 0e430047 | 20 | 20 | 20 | All hold on 8c58c6bb, after the change of tied times |
| `input` | 0e430047 | 17 | 17 | 17 | |
| `overload` | 0e430047 | 5 | 5 | 5 | `simultaneous_downloads_fail` holds in 5 of 5 runs |
| `interface` | 0e430047 | 5 | 5 | 5 | |

| Case with exit code 2 | Reason |
|---|---|
| `core/worker_crash_drops_explanations`, also with `--control` | It assumes one worker process, but explanations run in a fork. Its port is in `tests/cases/core/` |
| `removed_variable_defers_additions`, and the control of `waiting_note_shows_added_patient` | The new cluster served no request, before any trigger. The harness deletes the logs, so **the cause is not confirmed**. Concurrent harnesses can choose the same port, and the first start needs every replica: one occupied port gave the same error. On fixed ports, 145 of 145 first starts succeeded under the same load |

`joint_missing_values_break_noise_floor` holds by its measured error: 38 records, and 33 with `--subgroups`, against the floor of 10. Its last line still calls the sites "under the floor", from the deviation of the cells' independent noise alone.

`uv run fedcausal demo` took 27 s in a clean clone of 0e430047, and found 45 of 45 edges, with no false `adjacent` one. Its report rendered in Chromium without an error or a network request, and `verify` passed.

Two scripts of `tests/cases/operator/` had lost their harness's object store and clock control, and now use `store_harness.py`. `pylint -E` reported the missing methods in both, and none in any other script of `tests/cases/`.

| Script | Result |
|---|---|
| `rollback_after_archive_ends_backups` | Holds, also with `--control`. It exits with 1 on 0.11.0 |
| `restore_of_earlier_backup` | Holds from 0.11.0 and from 0.10.0. Its control runs only the earlier release, and exits with 1 on 0.11.0 in 2 of 2 runs: there, the `answers/` member of two bundles differs after the fit and the restore |

After a later change of the offloading, these two and five cases with an object store hold on 3f8a093f. One run of `archive_in_outage_drops_explanations` exited with 2 because its cluster of 0.9.0 did not start, and two repetitions hold.

### Earlier scripts

A model that wrote none of the product ran these on 892a2a76, with `testbed/ported_cases.patch`, and wrote the new ports. Nobody has reviewed the ports, and they ran neither with `--control` nor on 0.3.0.
Each result is from one run. Three runs whose cluster did not start were repeated: one found its port in use, and the other two were not traced.

The record of 0.10.0 counts the 40 open scripts without naming all of them. So the table has the whole group `privacy`, and each script of another group that this file calls stopped or not run, or that is likely among them.
"Holds" is exit code 0 without a new edit, and "Port holds" with one. Each named test was read, and passed.

| Script | Result | Edit, reason or test |
|---|---|---|
| **`privacy`** | | |
| `delayed_offer_undoes_withdrawal`, `rotation_reuses_withdrawn_answers`, `concurrent_approvals_lose_exclusion`, `lowered_budget_hangs_site`, `changed_variable_needs_no_approval`, `checkpoint_ignored_by_running_site`, `new_secret_accepts_known_patients`, `identifier_in_scientific_notation`, `draft_publishes_rare_values`, `killed_check_keeps_records`, `addition_keeps_replaced_dictionary`, `dictionary_change_drops_additions`, `search_during_cohort_recovery`, `refresh_without_ledger_deletes_snapshot`, `future_addition_waits`, `small_site_addition_waits` | Hold | |
| `counts_released_after_withdrawal` | Port holds | It has 8 additions of over an eighth each, because small ones are not charged one by one |
| `departed_site_stays_in_baseline` | Port holds | The quorum is 70% of the records. No graph has a baseline, so it also requires that no later graph uses the site |
| `equal_additions_repeat_patient` | Port holds | It exits with 0 as written, but its additions are never sealed. The port moves the date, and requires a second cohort |
| `addition_columns_identify_patient`, `addition_ids_reveal_equal_patients` | Ports hold | No field of the site's status may change within 35 s of the additions |
| `replay_order_loses_merge` | Port holds | The service's date moves forward to seal the additions |
| `failed_approval_spends_budget` | Port holds | A lower price no longer starts a waiting export. The approval must change exactly if the command exits with 0, within the budget. It exited with 0 |
| `equal_addition_is_dropped` | Port holds | It reads `waiting_snapshot`. Without identifiers, `--add` must be refused |
| `nested_tables_average_noise`, `permuted_tables_average_noise` | Mechanism gone | A site refuses row-level queries: `test_hostile_batch_is_refused_and_the_site_keeps_serving`. Averaging is covered by `test_cohort_answers_no_second_query_of_a_round`, `test_equivalent_spellings_of_a_query_are_charged_as_other_queries` and `test_rounds_fits_and_a_correction_together_keep_the_floor` |
| `row_level_spending_prevents_merge` | Mechanism gone | There are no merges or row-level charges. `test_graph_does_not_depend_on_earlier_searches` requires that an addition counts after any earlier searches |
| `privacy_campaign` | **Not reached** | Its load and checker assume row-level queries, quotas and a cohort for each addition. `tests/site/test_privacy_audit.py` checks canaries and repeated requests for one site, without faults of replicas |
| **`loss`** | | |
| `late_duplicates_revert_administration` | Port holds | Its relay counted TLS records, and `unschedule` no longer has the expected second request. The port ends TLS, and holds the first request that is no GET. All five delayed writes were delivered |
| `malformed_offer_crashes_replicas` | Port holds | The NaN is in `cohorts`. The offer gets 400 |
| `reused_search_id_crashes_followers` | Mechanism gone | No new search continues from a graph. For stored ones: `test_running_search_keeps_its_baseline_after_an_archive_and_a_reuse_of_the_id` |
| **`evidence`** | | |
| `unrequested_answer_breaks_verify` | Port holds | The mock site signs its cohorts, has a floor share, and writes today's ledger entries. The unrequested query is a family query |
| `stability_overstates` | Port holds | **Its oracle changed**, as explained below the table. It has the strong thirteenth pair, and requires a stable weak one too |
| `forged_roster_verifies`, `forged_cohort_lists_verify`, `omitted_answers_verify` | Ported earlier, as tests | `test_repeated_search_on_forged_inputs_fails`, `test_cluster_cannot_change_what_a_site_states`, `test_every_altered_field_is_found` and `test_omitted_answer` |
| `dagitty_reserved_name` | Holds | On f386ed8c, with conda-forge's `r-dagitty` |
| **`stall`** | | |
| `long_error_fails_search`, `inconsistent_marginal_fails_search` | Ports hold | The same mock site. Each requires that the trigger was submitted. The site is excluded as `invalid_answer` |
| `official_slots_block_search` | Port holds | Its first search bought every answer, so nothing waited. The port stops the site before any search |
| `many_cohorts_exhaust_descriptors` | Port holds | It has identifiers, and a later date seals its 343 additions. The site had 18 descriptors |
| `reading_site_times_out_after_four_link_outages` | Port holds | With 5 variables the pass ended with the last outage, in two runs. With 10, the site makes 24 further reads |
| `quota_refusal_pauses_search_forever`, `quota_only_offer_blocks_submit` | Ports hold | There are no quotas. Four paused exploratory searches must publish, and an approved offer without cohorts must block no submission |
| `offer_exceeds_size_limit` | Port holds | It has identifiers. A variant with populations [fails](bugs/populations-exceed-offer-limit.md) |
| `additions_exhaust_file_descriptors`, `upgrade_waits_for_api_port` from 0.11.0 | Hold | |
| `addition_limit_is_399` | Holds | On f386ed8c. The limit is now 2,000. `test_sealed_group_holds_no_descriptor_for_its_entries` checks both sides of a limit of 40 |
| `ad_hoc_tests_stop_packing` | **Stops in its harness** | With withdrawals in place of `--search-rho`, all 16,000 tests were decided. It then moves the wall clock by two days, but the state's clock now counts only elapsed time, so nothing was due. `test_roster_with_many_small_segments_is_packed` packs 17,000 segments, without processes |
| **`method` and `scale`** | | |
| `continued_search_loses_separation` | Port holds | None of the 64 correct separations without the withheld variable may become adjacent. Night 4 has no new noise, because the site offered no cohort after a second restriction |
| `history_changes_graph` | Mechanism gone | No search continues from a graph: `test_graph_does_not_depend_on_earlier_searches`. The first search still fixes the plan, which is part of the roster |
| `clinical_registry --control` | Holds | On f386ed8c |
| `clinical_registry` | **Exits with 1** | On f386ed8c it has no false edge, separation, mark or effect. But only 22 of its 40 sampled effects are free, and it requires 32. Release 0.10.0 also gives 22, and one false separation |
| `bug_reads_depose_leader` | **Not reached** | It needs an idle core for the leader |
| **The cases of 0.10.0** | | |
| The five of the group `interface` | Hold | |
| `core/worker_crash_drops_explanations` | Port holds | It is in `tests/cases/core/`. It also holds with `--control`, and exits with 1 on 0.10.0 |

A later run, on f386ed8c, covered two groups of 0.10.0. The 9 scripts of `plan` hold. So do the 6 with options under `--seed 2` and under `--replicas 3`, and all 6 variants.
Of `evidence`, 12 of 14 held, and so did their controls. `replaced_replica_fails_earlier_verifier` holds since [its fix](bugs/earlier-verifier-rejects-rotated-key.md). The last is `core/worker_crash_drops_explanations`, whose port holds with its control.

`stability_overstates` required that the weakest test of a stable edge is `dependent` without a site. It was `inconclusive` for 3 of 6 edges, so the script exits with 1 under that rule.
[Stable](../docs/analysts.md) now means that a search without the site finds the edge, and the cluster's search without it found all 6. For those three, `explain` said that the edge may need the site.

`worker_crash_drops_explanations` stopped because explanations now run in a fork of the worker that it signals. The port kills that worker, so that the replica starts a new one for the task, and sends SIGSEGV to the new one.

## Release 0.10.0

A model that wrote none of the product ran these once, with `testbed/ported_cases.patch`, on commits from 597fe657 to 1ec419fe. Two runs that found their port in use were repeated. `open/rollback`, `open/exports`, `exports/`, `graphs/`, `input`, `method` and `privacy` ran on the last commits.

| Group | Cases | Hold | Do not hold | Stop in the harness | Not run |
|---|---|---|---|---|---|
| `open/rollback`, also with `--direct` and `--control` | 15 | 15 | 0 | 0 | 0 |
| `open/exports`, `open/effects`, `exports/`, `graphs/` | 19 | 19 | 0 | 0 | 0 |
| `faults/` | 8 | 8 | 0 | 0 | 0 |
| `scale/bug_*` | 3 | 2 | 0 | 0 | 1 |
| `input` | 25 | 25 | 0 | 0 | 0 |
| `method` | 37 | 32 | 1 | 0 | 4 |
| `loss` | 19 | 16 | 0 | 3 | 0 |
| `evidence` | 20 | 14 | 0 | 2 | 4 |
| `stall` | 28 | 18 | 0 | 8 | 2 |
| `privacy` | 28 | 12 | 0 | 1 | 15 |

`k7_cancellation` is the known issue. `old_site_disk_reverts_records --refresh` and `odds_ratio_of_independent_rare_pair` hold only with their ports, for the reasons in the next section. The product keeps its rule that a second export of a period waits,
because a routine export would otherwise use up a site's one correction. The forgeries are in `tests/evidence/`. There was no time for the other cases that were not run.

| New port | Edit |
|---|---|
| `faults/harness.py` | A labelled read without a quorum now has concealed statistics, so `leader_disk_stall` exits with 1 as written whenever it reads the hung replica. The port accepts only a labelled graph that equals the complete one under the checker's rule for concealment |
| `bug_unusable_variable_pauses_search add`, `removed_variable_pauses_searches` | They declare `patient_id` |
| `dictionary_change_pauses_search_forever` | The search may publish under the earlier dictionary instead of pausing. It must still publish |
| `rising_progress_holds_search`, `stress_harness.py`, `many_cohorts_exhaust_descriptors` | They import the moved modules, and the mock sites send the offer's new fields. The last two still do not reach their triggers |

The mock site of `long_error_fails_search`, `inconsistent_marginal_fails_search` and `unrequested_answer_breaks_verify` is excluded before it sends its trigger, so these count as stopped, whatever their exit code.
With the port, the first exits with 1, because its search waits out the mock's 300 s. `late_duplicates_revert_administration`, `official_slots_block_search`, `reading_site_times_out_after_four_link_outages`, `stability_overstates` and `many_cohorts_exhaust_descriptors`
miss a precondition, which was not traced. `equal_addition_is_dropped` was not examined. `offer_exceeds_size_limit` needs identifiers, and the rest use removed fields or quotas.

## Answer version 4

A model that wrote none of the redesign ran the scripts once each, on commit 1264e69 with the fixes below. It also wrote the ports, and nobody has checked them independently or run them on an earlier release.
`testbed/ported_cases.patch` has the edits: apply it with `patch -p1` to a copy of the scripts. A port counts in place of its original.

| Group | Cases | Exit 0 | Exit 1 | Harness error | Not run |
|---|---|---|---|---|---|
| `open/` | 13 | 13 | 0 | 0 | 0 |
| `exports/` | 9 | 9 | 0 | 0 | 0 |
| `faults/`, without the two measurements | 8 | 8 | 0 | 0 | 0 |
| `method` | 37 | 32 | 3 | 1 | 1 |
| `evidence` | 20 | 14 | 1 | 1 | 4 |
| `loss` | 19 | 17 | 0 | 2 | 0 |
| `privacy` | 28 | 17 | 0 | 4 | 7 |

The groups `input` and `stall` were not run. Two cases of `open/` exit with 2 as written:

- `old_site_disk_reverts_records --refresh` expects a second refresh in a period to count at once. The port runs `site replace`. It also ignores `sealed_on`, which the original takes for a notice, so that it would accept any change.
- `odds_ratio_of_independent_rare_pair` has 250 events at each site, and the count gate now needs about 400, so `effect` refuses. With 450 events, 1 of 36 intervals excludes 1.
  A lower gate would change the released bytes, and was not tried (`test_outcome_with_250_records_at_each_site_has_an_unadjusted_effect`, an expected failure).

### Old mistakes that had returned

| Case | Symptom | Cause | Fix |
|---|---|---|---|
| `confounder_in_substudy` | A false `adjacent` edge with full support | The predicted path through a variable of one small site was 64% of the effect. The tolerance had only the error of the pair's own test, a seventh of the path's | The tolerance includes the path's error. A neighbour of one end also counts if its other link is too imprecise to confirm |
| `malformed_offer_crashes_replicas`, by reading | An offer with a `fit_allowance` of NaN passed every check, and its stored JSON could not be decoded | The new prices had no bounds | Both prices are checked |
| `oversized_submission_exhausts_leader`, with family queries | 34 MB took 1,387 MB at the leader, which lost its leadership | Each list was bounded, but not their product | The encoded queries may not exceed one batch, 8 MiB. The same request takes 68 MB. The expansion below that limit remains |
| `open/rollback/*` | Five runs stopped, because the sites never came online | A charge now precedes the first offer, and had one attempt. The harness's proxy lets only one replica serve reads, so each attempt went to that follower | A request without retries follows one leader hint |
| `worker_faults` | `reference --roster-from graph.json` refused the graph of a deployment with default approvals | It assumed the noise plan of `fedcausal run` | It tries the default price of each quarter, and selects by the noisy counts |
| A change of each field of a fit, signed by the cluster | Unknown fields, `model_count`, and a site that was left out without being named, still verified | `verify` did not compare them | It does. No forgery changed a site's estimate |

The first fix changes no count of `clinical_registry` on seed 4001. Widening only the tolerance was not enough: in one of four seeds of its test, the second link had a z-score of 2.6, so the variable was no candidate.

### The registry

`check_floor.py` needs twelve searches, which did not fit the time. These are single studies of 120 variables, and each meets the limits on the graph.

| Study | False edges, separations and marks | Plain edges `adjacent` | Correct marks | False `unresolved` | Effects given, of 40 | Misses |
|---|---|---|---|---|---|---|
| Seed 4001, `reference`, with no reversal in a second draw | 0 | 324 of 356 | 439 | 36 | Not asked | |
| Seed 4002, `run` | 0 | 292 of 342 | 326 | 38 | 26 | 1 |
| Control of seed 4001, `run` | 0 | 302 of 304 | 569 | 3 | 40 | 0 |

Seed 4002 exits with 1, because 35% of its effects are refused and the limit is 20%. The script does not pass `--fit`, which an adjusted effect now needs unless the search has its regression.

### What remains

| Case | Exit code | Reason |
|---|---|---|
| `k7_cancellation`, `k9_exclusive_or` | 1 | They are known issues, as before. `k9_product` now holds |
| `restore_forgets_cohort_spending` | 1 | A refreshed cohort's `spent_rho` was 0.12453 before a restore and 0.125 after it, because the state dropped charges that precede the offer. It has since been [fixed](bugs/restore-forgets-cohort-spending.md) |
| `history_changes_graph` | 2 | An earlier search pins the plan, so the two histories have different rosters |
| `counts_released_after_withdrawal`, `addition_columns_identify_patient`, `addition_ids_reveal_equal_patients` | 2 | Small additions are no longer offered or charged one by one |
| `reused_search_id_crashes_followers` | 2 | It waits for row-level answers, and an archived id can no longer be used again |
| `malformed_offer_crashes_replicas`, `unrequested_answer_breaks_verify`, `failed_approval_spends_budget` | 2 | They use removed fields or messages, and have no port. The first has the test above |
| The three forgery scripts | Not run | `tests/evidence/test_forgeries.py` has their variants, and `test_forged_fits.py` those of fits. The port of `known_bugs_k21_k24_k26` omits its forgeries too |
| Seven scripts on tables, pools, merges, baselines and additions without identifiers | Not run | Their mechanisms are gone |
| `privacy_campaign`, `dagitty_reserved_name` | Not run | There was no time for the first one's port, and the second needs R |

`restore_after_secret_change` holds after three edits. Its repeated search needs a new id, the tokens need `cluster reinstate`, and it waits for a new cohort id instead of an absent count.
Which of these caused its earlier exit code of 1 was not determined.

The commands of the 0.6.0 manuals for analysts and local runs, and the steward's `check`, `snapshot`, `approve`, `ledger` and `withdraw`, ran with their documented exit codes, as did the Python example. The fields of their JSON were not compared with those of 0.6.0.

## Release 0.5.0

These are the edits that make the scripts run on 0.5.0.

Every port exits with 0 on 7fe1edd, also with `--control` where it has one. Every port exits with 1 on 0.3.0, with these exceptions:

- `privacy_campaign` has random records, and its one run on 0.3.0 found no violation. With `--plant-violations`, 11 checks report.
- The three `faults/restore_*` scripts cover bugs that were fixed before 0.3.0. They were not run on it, and their edit has no effect there.

A review by a model judged three kinds of an earlier set of ports weaker than their originals: the forgeries, `worker_faults` and the table scripts. The first three sections answer it. A second review, by a model, judged those as strict, and found these faults:

- `privacy_campaign` took its sample size from the distinct errors, as the original does, so exact counts passed its test of noise. The port now also requires that under half of the values are exact.
- `stability_overstates` can pass on its added strong pair alone, and `departed_site_stays_in_baseline` checks nothing, since no graph has a baseline.
- `check_floor.py` stands in for both cases of `clinical_registry.py`, and tolerates a few false claims.

### Forgeries

This covers `forged_cohort_lists_verify`, `omitted_answers_verify`, `forged_roster_verifies` and `known_bugs_k21_k24_k26`. A rebuilt bundle is unsigned, and `verify --trusted-keys` fails it for that alone.
So each forgery is verified in six variants, with and without `--trusted-keys`. A failure needs exit code 1 and a report, so a traceback does not count.

| Variant | With trusted keys | Without |
|---|---|---|
| The original manifest and signature | Must fail | Must fail |
| A new manifest with the original signature | Must fail | Must fail |
| Signed by a key that no replica endorsed | Must fail | Must fail |
| Unsigned | Must fail | By content |
| Signed by another cluster | Must fail | By content |
| Signed with the key of one of the cluster's replicas | By content | By content |

| Content | Required where the content decides |
|---|---|
| Unchanged, and rebuilt by the same code | Exit code 0 |
| Repeated cohorts, an emptied site, invented sites, swapped variable names, a baseline. New: a changed mark with all answers, answers omitted without a declaration, a replaced signature of an answer | A check other than `files`, `origin` and `keys` fails |
| Settings, an exclusion, declared skipped tests, waiting records, a declared derivation | May exit with 0, since these are [the cluster's word](../docs/evidence.md). Never `VERIFIED` without trusted keys |
| A changed mark with a withheld site | Exit code 7 or 1 |

Searches have no baseline any more. So `Availability` gets one only where it accepts one; otherwise the forged baseline is set on the resulting graph.

### `faults/worker_faults`

The original required that a search fails while every worker gets SIGKILL. Since the fix of that behaviour, [a kill pauses the search](../docs/rosters.md), and only internal errors fail it. The port requires both:

- While every worker gets SIGSEGV, the search fails within 60 s, after exactly 10 failed search tasks, and the last graph stays.
- While every worker gets SIGKILL for 60 s, the search pauses, at most 10 tasks fail, and the last graph stays. Within 90 s afterwards it is published, and it equals the reference. 0.3.0 fails this part.

The failed tasks are counted in the leader's log. A first draft limited the signalled processes to 13 and counted 45, because a replica also replaces its idle spare worker every 0.5 s.

### Tables

Both scripts wait until each batch is answered or refused, and average the distinct answers against the original limits. The controls permit no refusal.

- **`permuted_tables_average_noise`** asks for 84 forms: the original 28, those with x and y exchanged, and 28 other orders of `given`. The ascending form must be answered, also after a restart and for both kinds of search. A refusal must be `invalid_query`.
- **`nested_tables_average_noise`** asks for the original 248 forms. It then always asks a site with eight absent conditions for 163 ascending forms, which may be refused only as `quota_exhausted`.
  Each part needs two distinct tables. The original limit is an error of 5. In addition, the stated deviations must combine to at least `min_record_count`, 10, and the measured noise must not be significantly below the stated.
  They combined to 11.1 and 11.7, against 2.6 and 3.7 on 0.3.0.

### After a restore

- **`restore_backup`** in the harnesses of `operator/`, `sites/` and `faults/`. If the restored directory has `credentials/restore-admin.json`, run `cluster reinstate` with it for the admin and every site.
  Every token is then valid, as after a restore by 0.3.0. This serves `archive_after_restore_loses_answers`, `archive_overwrites_complete_bundle`, `restore_forgets_cohort_spending`,
  `restore_readmits_removed_key`, `checkpoint_ignored_by_running_site` and the three `faults/restore_*` scripts.
- **`known_bugs_k21_k24_k26`.** Reinstate every identity, and require status 200 for alice's read. Otherwise the 503 of a suspended token would pass for concealment.

### Other refused steps

- **`continued_search_loses_separation`.** Require a baseline on night 2 only if that graph has a `search_state`. The separations that it must keep are still required.
- **`departed_site_stays_in_baseline`.** Submit all five searches with `quorum.record_fraction` 0.7, because the stopped site's addition now counts towards the quorum.
- **`addition_keeps_replaced_dictionary`** and **`diff_omits_declarations`.** A changed variable needs approval. Run `site approve --yes` before the first script's search, and after each snapshot in the second's control.
- **`reference_ignores_additions`.** If `reference --help` lists `--additions`, keep the added rows out of the site's file, copy them to `additions/site_01/`, and pass that option. The control is unchanged.
- **`stability_overstates`.** Add a thirteenth pair with a slope of 0.3, because the script needs one stable edge. The twelve weak pairs stay.
- **`killed_check_keeps_records`.** Also send SIGKILL once the command has a descriptor of an unlinked, non-empty file in the site's directory, and require that the signal ended it.
  Any file that appeared there during the command, and remains at the end, counts as a copy.

### `privacy_campaign`

`FIELDS` lists the five new fields of an offer and `boot_id` of a poll, and the checker checks each value. The proxy also records each `offer_tag` that the coordinator returns.
An offer's cohort without variables does not replace an earlier description in the checker, or the checks of its answers would be empty.

| Field | Checks |
|---|---|
| `noisy_record_count`, unless 0 | Every frozen cohort's count was charged before. The cohorts that do not wait hold at least `min_record_count` records. Each such set has one value, which equals the sum of its count answers if all were released. The errors of the values, and of successive differences, pass the script's test of measured noise |
| `cohort_signatures` | Each id has a quota and one signature. It verifies over the site, the id, the dictionary's variables and the offered noise plan. A pool that no offer described must verify with the description of an offered cohort |
| `expected_tag` | The coordinator returned it to that site |
| `is_repeat` | True only after an equal offer |
| `ledger_head_digest` | It is the digest of a ledger entry that the site sent |
| `boot_id` | 16 hexadecimal digits, and no more values than starts of that site |
| `row_level_queries`, `dense_sets` of a ledger entry | Each query is among the entry's charges. Each set is part of a query in an earlier entry |

`--plant-violations` also adds an offer with a count of 9, an unknown tag, a false `is_repeat` and zeros as signatures.

Two successive counts can differ by fewer than 10 records. [The privacy model](../docs/privacy.md#budget) promises noise for that difference and no gate, so the port counts these, as it counts small cells.

### Running them

- `libfaketime` makes `time.sleep` fail with EINVAL, also in a bare interpreter, and `site snapshot --add` failed with that error under it. The harness of `records/` preloads a `clock_nanosleep` that makes the system call directly.
- The runner fills the kernel cache first, and gives each concurrent case its own port range.
- `dagitty_reserved_name` is unchanged, and needs conda-forge's `r-dagitty`.
