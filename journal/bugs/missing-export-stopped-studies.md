# A missing default export stopped the further studies

**Found by** an independent test, by a model (`missing_default_export_stops_further_study.py`).

**Symptom.** After a lost disk, an intact further study was never served.

**Cause.** The service learned of studies from the default study's polls, which stop without records.

**Fix.** It then reads them from the coordinator's record of its consent.

**Test.** `tests/system/test_site_wide_commands.py`.
