# Finds in the life cycle fixes (10081b61, tested at cb23e7d9)

Run `EARLIER_FEDCAUSAL=<0.10.0> python SCRIPT FEDCAUSAL [--control]`. Each find showed twice before its fix, not with
`--control`, and not after the fix. Causes are under `src/fedcausal/site/lifecycle/`.

|Script|Promise|Trigger and result|Cause|
|-|-|-|-|
|`retraction_misses_removed_study.py`|S13|Removed from a study, lost disk, `retract` exits 0, `study add`: the graph has the file|`studies.py` knew only directories and memberships. Still open without a checkpoint|
|`repeated_retraction_with_earlier_replicas.py`|S13|0.10.0 replicas: `retract` exits 3, its repeat exits 0, the graph has the records|`delivery.py: _is_permitted` without cohort ids|
|`removed_study_blocks_restriction.py`|S11, A11|0.10.0 replicas, removed from one study: a higher minimum (exit 4) never reaches another|Delivery stopped at the first refusal|
|`repeated_addition_loses_variable.py`|S16|An addition repeated for a new waiting export lacks a redefined variable: 20,000 of 30,000|`snapshots.py: add_cohort` reused `hidden_names`|
|`history_size_shows_equal_exports.py`|Issue 44, rule 1|One patient's value changes the size of the sealed history by 6 bytes|`export_checks.py: keep_additions` and the unpadded table|

## What held
- `upgrade_keeps_site.py`: 0.10.0 directory, checkpoint and history, two lost disks, old and new replicas.
- `recovery_after_dictionary_changes.py`: 6 additions under 3 changed dictionaries, two lost disks.
- `command_before_service_restart.py`: a retraction beside a running 0.10.0 service, which then exits with a format error.
- `steward_campaign.py`: seeds 0 and 1, with kills and pauses. No partitions.

## Untried leads
- The padding counts retracted copies and commands, which depend on whether exports are equal (like K41).
- A path that the default study once retracted hides a further study's later addition of that path from `retract` without `--study`.
- A damaged copy of retracted hashes blocks `--add`, and the status does not say so.
- Seen once: after a dictionary is reverted, the status asks for a `snapshot` that answers "in service already".
- A large addition raises the threshold after `--add` has named a date for earlier small ones.
