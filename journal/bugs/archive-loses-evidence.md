# `cluster archive` lost evidence

Found by independent tests of the operator's tools, by a model, and known in part.

**Symptoms.** The command deleted a search whose bundle lacked a site's answers: after `--no-evidence`, after a restore, or while a site recovered.
It overwrote a complete bundle with such a one. Its `graph.json` could differ from the bundle's. It did not sync the parents of new directories,
and neither did `cluster backup`. A search id of over 255 bytes stopped it before every older search.

**Cause.** It took whatever the two downloads returned for the whole search, and never read them.

**Fix.** `coordinator/archive.py` deletes a search only if the archive holds a bundle without withheld sites that passes `verify`. It keeps such a
bundle, and takes `graph.json` from it. A search that cannot be moved is named at the end, and blocks no other. `protocol.files.create_directory` syncs each parent.

**Cost.** Each archived search is recomputed on the operator's machine. The graphs of a site that withholds its evidence stay in the cluster.

**Tests.** `tests/coordinator/test_archive.py`.

Two later tests, by a model, delayed the command's `DELETE` until the id had a new graph. The state machine's refusal of overtaken writes covers that: both scripts pass.

**Two more forms,** from leads of a review, by a model. `graph download` overwrote a complete bundle with a concealed one of the same roster, and now refuses (`tests/evidence/test_concealment.py`).
`archive` moved a signed bundle without a site's cohort signatures, which could then never be verified. Such a search now stays while the site [can still sign](unsigned-graph-never-archived.md) (`test_search_stays_until_its_cohorts_are_signed`).
