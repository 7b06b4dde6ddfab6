# An earlier release's `cluster archive` still loses evidence (open)

Found by an independent test of upgrades, by a model.

**Symptoms.** An operator's machine keeps an earlier release while the replicas are upgraded. Its `cluster archive` drops the fields of `graph.json` that it does not know,
so `verify` refuses that copy, although `evidence.zip` is intact. It also deletes searches whose bundle has withheld answers.

**Cause.** It decodes and encodes the graph, and checks nothing before it deletes. This release copies the bundle's `graph.json`, so later releases will not repeat this.

**Not fixed.** Those clients state no version, and their `DELETE` is the documented request, which other programs may send. A higher graph format does not help, because that command never checks it.
`verify` now names the copy, and not the bundle, as the fault.

**Test.** `test_archive_of_an_earlier_release_cannot_delete_withheld_answers`, expected to fail.
