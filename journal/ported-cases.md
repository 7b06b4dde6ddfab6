# Ports of the independent reproduction scripts

The independent reproduction scripts were written against 0.3.0 and are not in this repository. Each exits with 1 while its bug is present, 0 when the promise holds,
and 2 on a harness error, which is no pass. `--control` leaves the trigger out. Some fixes refuse a step that a script took for granted. These are the edits that make them run on 0.5.0.

Every port exits with 0 on 6fd7cf5, also with `--control` where it has one. Every port outside `faults/` exits with 1 on 0.3.0, except `privacy_campaign`. Its records are random, and
in the one run on 0.3.0 neither the port nor the original checker found a violation. The three `faults/restore_*` scripts were not run on 0.3.0, where their edit has no effect.

An independent review of these descriptions, by a model, judged three kinds weaker than their originals: the forgeries, `worker_faults` (no limit of crashes), and the table scripts without `--canonical`. It ran none of them.

## After a restore

- **`restore_backup`** in the harnesses of `operator/`, `sites/`, `leads/` and `faults/`. Before the wait for health, if the restored directory has `credentials/restore-admin.json`,
  run `cluster reinstate admin SITE...` with it, for every site. Every token is then valid, as after a restore by 0.3.0. This serves `archive_after_restore_loses_answers`,
  `archive_overwrites_complete_bundle`, `restore_forgets_cohort_spending`, `restore_readmits_removed_key`, `checkpoint_ignored_by_running_site` and the three `faults/restore_*` scripts.
- **`known_bugs_k21_k24_k26`.** Reinstate `alice` after the restore, and require status 200 for her read. Otherwise the 503 of a suspended token would pass for concealment.

## Searches have no baseline

- **`forgery_harness`**, for `forged_cohort_lists_verify` and `omitted_answers_verify`. Pass `graph.baseline` to `Availability` only if the graph has one.
- **`known_bugs_k21_k24_k26`.** If `Availability` has no `baseline` field, set the forged baseline on the resulting graph instead. If the graph has no `search_state`, build one with the dictionary's order.
- **`continued_search_loses_separation`.** Require a baseline on night 2 only if that graph has a `search_state`. The separations that it must keep are still required.

The forged bundles are unsigned, so `verify --trusted-keys` now fails them for that alone. These scripts no longer exercise the checks behind the signature.

## Other refused steps

- **`departed_site_stays_in_baseline`.** Submit all five searches with `quorum.record_fraction` 0.7, because the stopped site's addition now counts towards the quorum.
  A first port left night 1 at the default, and held on 0.3.0: other settings start a search anew, so no graph had a baseline.
- **`addition_keeps_replaced_dictionary`** and **`diff_omits_declarations`.** A changed variable needs approval. Run `site approve --yes` before the first script's search, and after each snapshot in the second's control.
- **`reference_ignores_additions`.** If `reference --help` lists `--additions`, keep the added rows out of the site's file, copy them to `additions/site_01/`, and pass that option. The control is unchanged.
- **`stability_overstates`.** Add a thirteenth pair with a slope of 0.3, because the script needs one stable edge. The twelve weak pairs stay.
- **`killed_check_keeps_records`.** Also send SIGKILL once the command has a descriptor of a deleted, non-empty file in the site's directory, and require that the signal ended it.
  Any file that appeared there during the command, and remains at the end, counts as a copy.
- **`permuted_tables_average_noise`** and **`nested_tables_average_noise`.** Wait until each batch is answered or refused, require one answer, and average the answers against the same limits.
  A refusal must be `invalid_query`, or for nested tables also `quota_exhausted`.
- **`nested_tables_average_noise --canonical`** is a further case, since refusing permuted forms alone would pass the first. It has eight absent conditions, and asks only for the 163 tables with ascending names.
- **`faults/worker_faults`.** While every worker is killed, require that the search pauses and the last graph stays, where the script expected a failure.
  Then require that the search is published and, if so, equals the reference. The port exits with 1 on 0.3.0.

## `privacy_campaign`

List the four new fields of an offer and `boot_id` of a poll in `FIELDS`, and check each value. The proxy also records each `offer_tag` that the coordinator returns.
An offer's cohort without variables must not replace an earlier description in the checker, or the checks of its answers would be empty.

| Field | Checks |
|---|---|
| `noisy_record_count`, unless 0 | Every frozen cohort's count was charged before. The cohorts that do not wait hold at least `min_record_count` records. Each such set has one value, which equals the sum of its count answers if all were released. The errors of the values, and of successive differences, pass the script's test of measured noise |
| `cohort_signatures` | Each id has a quota and one signature. It verifies over the site, the id, the dictionary's variables and the offered noise plan. A pool that no offer described must verify with the description of an offered cohort |
| `expected_tag` | The coordinator returned it to that site |
| `is_repeat` | True only after an equal offer |
| `boot_id` | 16 hexadecimal digits, and no more values than starts of sites |
| `row_level_queries`, `dense_sets` of a ledger entry | Each query is among the entry's charges. Each set is part of a query that was charged earlier |

`--plant-violations` also adds an offer with a count of 9, a made-up tag and zeros as signatures.

A first draft also required that two successive counts differ by at least 10 records. Two of 21 differed by 5 and 6. [The privacy model](../docs/privacy.md#budget) promises noise for that difference and no gate,
and the script does not judge differences of waiting counts either. So the port counts these, as it counts small cells.

## Running them

`libfaketime` makes `time.sleep` fail with EINVAL. A site under it therefore refuses batches as `site_error` while another process compiles a kernel. Fill the kernel cache first.
