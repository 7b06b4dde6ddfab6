# A removal during a rolling upgrade blocked every bundle

**Found by** an independent test, by a model.

**Symptom.** With an upgraded leader and two followers of release 0.11.0, the operator removed one follower. Every replica then answered a download of `evidence.zip` with 503, until the last one was upgraded.

**Cause.** A removal needs a new bundle key, and the leader refused `RecordBundleKey` in any earlier state format, although every release from 0.7.0 applies it.

**Fix.** `Command.fits_earlier_format` admits that command from format 7. The key gets its plain endorsement only after the upgrade, because an earlier release would drop that field.

**Cost.** None.

**Test.** `tests/coordinator/test_removal_during_upgrade.py`, and `tests/cases/later_fixes/removal_during_upgrade_blocks_bundles.py`.
