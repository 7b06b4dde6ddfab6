# `verify` called intact bundles altered, and later searches changed a graph's evidence

Found by independent tests and a review, by a model.

| Trigger | Cause | Fix |
|---|---|---|
| A revocation or an invitation | Every trusted site had to be in the graph | The cluster's signature covers the list of sites. Absent ones are named |
| A site's new secret | Its earlier key was in no line | Under the cluster's signature this is unchecked (7), until the earlier line is added |
| An ad-hoc test whose restriction repeats a variable | The cluster accepted a key that `verify` refused | `verify` accepts exactly the keys that `build_batch` returns. Such a test is well defined, so stored ones recover |
| An unrequested, malformed answer | A bundle took all of a cohort's answers, and `verify` checked the form of each | A bundle has only the answers that its tests rest on, and `verify` checks an answer when a test reads it, as the cluster does |
| A later search or test, read first at one replica | The explanation used an index with later tests | It uses exactly the tests up to the publication |

**Cost.** A worker may hold a second index of a roster. An unsigned bundle of an earlier release still fails if no line has a site's key, since that is how a forgery looks; the message now says so.

**Tests.** `tests/coordinator/test_bundles.py`, `tests/evidence/test_forgeries.py` and `test_trusted_site_that_the_graph_does_not_name`.
