# After an upgrade, `--add` accepted known patients

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** A snapshot of 0.1.0 with binary identifiers accepted 12,000 of its patients again, and the ledger showed half their charge.
Expanding `1e+05` in this release would have done the same to the snapshots of 0.3.0.

**Cause.** The normalization of identifiers changed, and the stored hashes did not say which one they had.

**Fix.** Against a cohort of an earlier release, an export's identifiers are also hashed as those releases spelled them.

**Cost.** Two more passes over the export's identifiers, until the next refresh.

**Test.** `test_patient_is_known_by_the_hash_of_an_earlier_release`.
