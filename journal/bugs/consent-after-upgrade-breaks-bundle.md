# If a site's consent returned after an upgrade, an intact bundle was "altered"

**Found by** an independent test, by a model: `tests/cases/operator/consent_after_upgrade_breaks_archive.py`.

**Symptom.** A graph was published while one site had `--no-evidence`. After an upgrade the steward allowed the evidence. `cluster archive` deleted the search, and the graph's own release said "FAILED: the bundle was altered".

**Cause.** Only concealed explanations were ever stored, and the bundle had them beside all answers. [The earlier fix](consent-returns-unexplained.md) covered only a consent that returns before the upgrade.

**Fix.** The leader also stores the complete explanations while a site withholds, and serves them only once none does. It computes them itself, since a compute machine gets no withheld answer.
From state format 12, `RecordExplanations` keeps both versions. For graphs that are already stored, a bundle omits explanations that conceal more sites than its manifest: the graph's own release computes them from the answers.
The cluster still shows them. Withholding those sites in the manifest instead was rejected, because such a search could never be archived.

**Cost.** A graph that is published while a site withholds is explained twice, in the background.

**Test.** `test_withheld_evidence_is_explained_too_but_not_served`, and `test_bundle_omits_an_earlier_releases_explanations_that_conceal_further_sites`.
