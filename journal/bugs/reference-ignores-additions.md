# `reference` could not reproduce a graph with additions

Found by an independent review of the code, by a model.

**Symptom.** Given the sites' exact records and the published graph, `reference --roster-from` wrote another graph. Release 0.4.0 refused instead.

**Cause.** Each cohort has its own noise and is its own stratum, but a study directory does not say which rows came on which night.

**Fix.** `--additions` gives each site's added exports. The reference derives their ids, and finds the members of each pool or merge by its id in the bundle's
roster. It recomputes every count and answer from the records.

**Not covered.** It needs the default approval. It does not derive the ids of additions that release 0.3.0 froze.

**Rejected.** Splitting one file by the noisy counts: a pool's id depends on the boundaries of its members, whose counts the roster lacks.

**Test.** `tests/cli/test_reference.py`.

**Additions of release 0.3.0** keep their earlier ids, so `reference` refused such a graph. Found by an independent test of clients' records across an upgrade, by a model.
It now tries each number of leading additions with such ids, which delays the refusal of wrong exports. Test: `test_addition_with_an_id_of_release_0_3_0_is_matched`.
