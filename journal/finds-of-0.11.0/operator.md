# Finds: the operator's tools (0.10.0, commit 70a06242)

Run `python SCRIPT FEDCAUSAL [--control]`. The scripts named `upgrade_*` need `--earlier RELEASE_0.9.0`. Every control exits with 0. Paths are under `src/fedcausal/`.

## 1. A changed event definition gives a false edge and a wrong rate ratio

- **Kind:** wrong answer. **Promise:** M13, B4, F1.
- **Trigger:** no fault. 3 of 5 sites hold `stroke`. `distance` shortens the follow-up and has no effect on the hazard. `set-dictionary` (a) corrects the type from `binary` to `event`, or (b) extends the `horizon` from 200 to 1,000. The three stewards run `snapshot`, `approve` and `replace`.
- **Expected:** the pair is `separated`, with a rate ratio of 0.99, as with the same records and the final dictionary from the start.
- **Got:** the official graph has the pair `adjacent`, without a note. In (b) the graph was right before the change, and `effect` gave 0.75 (0.71 to 0.80) and 0.74 (0.69 to 0.80) in two runs. The sites have paid for a correction.
- **Cause:** `coordinator/searches/steps.py` `_Collection.__init__` keeps a plan while its `Variable`s are equal, but `time`, `horizon`, `applies_if` and `date` are outside `Variable`. Under 80% of the sites have new exports, so these answer the old families: logistic ones, or with the person-time cut at the old horizon. `load_design` makes the same comparison, and reads them as tests of the new definition. Core 1 is the opposite fault of that line, so discarding the plan is no fix.
- **Scripts:** (a) `redefined_event_keeps_old_plan.py`, 3 of 3. (b) `longer_horizon_keeps_old_plan.py`, 3 of 4; the other run gave `unresolved`, and exit 0. A renamed time column also gave `unresolved` (one run).
- **Test:** `test_redefined_variables.py`.

## 2. Under a new token, a further study's graph uses a site that has withdrawn from it

- **Kind:** leak or access. **Promise:** S12, A11; rosters.md: a site is `unconfirmed` "since a new token".
- **Trigger:** `cluster revoke`. The steward runs `site withdraw --study renal` (exit 4, whose message names `revoke` as the remedy). The operator readmits the site with `rotate`, and the steward runs `site enrol`. Then (a) the service is running, and a search of `renal` waits, or (b) the service is stopped, and the steward restricts the default study.
- **Expected:** the site is `unconfirmed` in `renal` until it sends an offer there.
- **Got:** the next official graph of `renal` uses its answers.
- **Cause:** `SetToken` marks the offers as unconfirmed only by clearing `public_key`, which `state/studies.py` shares among all studies. The first offer in any study sets it again, and `find_offer_exclusion` then accepts the outdated offers of the others. Operator 9 has the same effect through `study add`.
- **Scripts:** (a) `readmission_races_with_withdrawal.py`, 3 of 3 runs (in attempt 1, 7 and 1; it is a race of two retry timers). (b) `rotation_confirms_stale_study_offer.py`, 2 of 2, without a race.
- **Test:** `test_operator_commands.py`.

## 3. After consent returns and the cluster is upgraded, an intact archive is "altered"

- **Kind:** wrong answer, and lost data. **Promise:** E1, E5, E7, O10.
- **Trigger:** a graph of 0.9.0 is published while a site has `--no-evidence`. The steward allows the evidence again, and nobody downloads that graph afterwards. Upgrade, and `cluster archive`.
- **Expected:** complete explanations, and exit 0 from the graph's own `verify`.
- **Got:** `effect` still omits the site, and says that it "withholds its evidence". The archive exits with 0 and deletes the search. 0.10.0's `verify` exits with 7 and names 0.9.0, which exits with 1: "FAILED: the bundle was altered or is missing evidence".
- **Cause:** `coordinator/explanations.py` `explain_published_graphs` skips a graph that has any explanations, however concealed. `Publication.find_explanations` then puts them into a bundle whose manifest withholds no site.
- **Script:** `upgrade_keeps_concealed_explanations.py`. 2 of 2.
- **Test:** `test_explanations_before_upgrade.py`.

## 4. An upgrade ends an unfinished fit, and its question can no longer be fitted

- **Kind:** lost data. **Promise:** F7, F8, O8.
- **Trigger:** a fit of 0.9.0 waits for a stopped site during a rolling upgrade.
- **Expected:** it finishes, or can be repeated on a new graph.
- **Got:** every site is charged the round, and the fit ends with "Run a new search". On the new graph, `--fit` says "already been paid for", and exits with 2 and that same message, also with `--share 0.5` or `--share 1`. By the code that lasts until the next exports. A larger `--share` would replace it, but here the default share is already 1.
- **Cause:** `workers/tasks.py` `_advance_fit` builds a `ReplicaAnswerSource`, which refuses a roster of test version 9. `fits/run.py` stores that InputError as the result, and `effects/planning.py` `prepare_fits` treats a stored refusal as an answer.
- **Script:** `upgrade_ends_unfinished_fit.py`. 2 of 2.
- **Test:** `test_fit_across_upgrade.py`.

## 5. A graph that is published during a rolling upgrade never gets explanations

- **Kind:** lost data. **Promise:** E7, O8.
- **Trigger:** the followers are upgraded. A search is published, `cluster status` is healthy, and the operator stops the leader within 10 s.
- **Expected:** the graph has its explanations, as when the operator waits 40 s.
- **Got:** the official graph's bundle has no `explanations.msgpack`, and `effect` on its edges exits with 2.
- **Cause:** `coordinator/explanations.py` starts 10 s after the publication, and a later release cannot compute them. Neither the status nor the manual tells the operator to wait.
- **Script:** `upgrade_loses_new_explanations.py`. 2 of 2.
- **Test:** `test_explanations_before_upgrade.py`.

## 6. A restore silently discards a damaged audit trail

- **Kind:** lost data. **Promise:** O1, A8.
- **Trigger:** the backup's `audit/trail.sqlite3` is cut to half its size, as by an interrupted copy.
- **Expected:** a refusal or a warning, as for a damaged segment.
- **Got:** the restore exits with 0. `cluster audit` has 0 of 60 reads, exits with 0, and says "The hash chains are intact". Only an earlier `--checkpoint` would show the loss.
- **Cause:** `storage/backup.py` `restore_backup` copies the file without a check. Each replica renames its copy as corrupt, and has no peer to fetch it from.
- **Script:** `restore_discards_damaged_audit_trail.py`. 2 of 2.
- **Test:** `test_operator_commands.py`.

## 7. A cluster that is upgraded while it has lost writes stays stopped

- **Kind:** crash or hang. **Promise:** O5, O6.
- **Trigger:** a witness stops a cluster of 0.9.0. The operator upgrades the replicas, and then runs `accept-rollback`.
- **Expected:** it is accepted.
- **Got:** exit 3, "repeat the request when all run one release", although all do. `cluster backup` exits with 3 too. Replicas of 0.9.0 still start on these disks, so a downgrade should be a way out, but no message says so.
- **Cause:** `AcceptRollback` has `needs_upgrade`, and `UpgradeFormat` lacks `is_allowed_after_rollback`.
- **Script:** `upgrade_blocks_accept_rollback.py`. 2 of 2.
- **Test:** `test_operator_commands.py`.

## 8. `accept-rollback` makes an expiring admin token permanent

- **Kind:** leak or access. **Promise:** A2.
- **Trigger:** an admin with `--expires 45s` runs `accept-rollback --keep-tokens`, which needs `authority.json`. The permanent admin stays valid.
- **Expected:** the token is refused after 45 s.
- **Got:** its expiry is `never`, without a message, and it revokes an identity after that time.
- **Cause:** `state/restoration.py` `install_admin` replaces the `Identity`, also if the token is the stored one.
- **Script:** `accept_rollback_removes_token_expiry.py`. 2 of 2.
- **Test:** `test_operator_commands.py`.

## 9. The audit trail reports a refused replica replacement as applied

- **Kind:** wrong answer. **Promise:** A6.
- **Trigger:** `replace-replica` of the leader, or `add-replica` of a replica that does not run. Both exit with 2.
- **Expected:** the outcome `refused`.
- **Got:** `applied 400`. `--outcome refused` omits it, and `--outcome applied` would list a change that never happened.
- **Cause:** `http/admin_routes.py` `add_member` commits `SetReplicaUrl`, with the request's audit entry, before the membership checks.
- **Script:** `refused_replacement_audited_as_applied.py`. 2 of 2.
- **Test:** `test_operator_commands.py`.

## What held

One run each. No load campaign was run.

- Three studies: a withdrawal and `--no-evidence`, a lost site directory, and two restores with a rotated token. Both decisions and the spending stayed, and lost ids were refused.
- Renewal of all certificates, an accepted rollback, a forced removal of 2 of 3 replicas, two additions, an archive and a restore. The bundles and the audit checkpoint verified.
- An empty disk and audit directory, after both peers were replaced.
- An upgrade between the two plan rounds of a further study's search. It was published, and both studies were archived. No release can derive that plan again, since no earlier bundle has it.
- New variables that shift all indices: equal edges and stored fit, and both bundles verified.
- A follower and then the leader without file writes (`RLIMIT_FSIZE`): writes and backups continued, and the audit entries appeared afterwards. `backup`, `archive` and `rotate` under that limit exit with 2, and the search stays.

## Untried leads

- Find 1 with `applies_if` (one run without a control showed no false `adjacent` edge), with `date`, and in a population's plan.
- A fit that is unfinished in a backup, if one site misses the restore: other coefficients would charge the others again.
- A lost plan that is derived again under another release, or after a change of tiers, although its sources are equal.
- `SetMembership` does not call `_clear_vacant_baselines`, so after a restore the first site that is added again may be a quorum.
- An interrupted first backup has a manifest but no audit trail, and `restore` would accept it.
- Over 1,000 writes between two audit flushes drop their `applied` entries.
- Single sign-on, webhooks and the storage quota beside a restore or an upgrade were not run.
