# `download_evidence` overwrote a complete bundle

Found by an independent test of the analyst's tools, by a model.

**Symptom.** After a steward's `--no-evidence`, a repeated `Client.download_evidence` replaced the only bundle that could be replayed.

**Cause.** Only `download_results` checked the existing file.

**Fix.** Both do. It costs one read of the manifest.

**Test.** `test_download_of_evidence_keeps_a_complete_bundle`.
