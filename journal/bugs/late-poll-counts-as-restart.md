# A reading site was dropped as `timeout` after four late polls

Found by an independent test of clients' histories under faults, by a model.

**Symptom.** After seven link outages of 4.2 s during one long pass, the official graph lacked a site that was online and reading, or the search paused.

**Cause.** An abandoned poll arrived after its successor. Its lower `progress_count` counted as a restart, and after three restarts progress is ignored.

**Fix.** A poll carries a random `boot_id`. A lower count under the same id is ignored.

**Cost.** The site needs release 0.5.0; without the id, the earlier rule applies.

**Test.** `test_lower_progress_count_is_a_restart_only_under_another_boot_id`.
