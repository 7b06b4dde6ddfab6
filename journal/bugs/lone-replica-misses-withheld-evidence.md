# A replica without a quorum serves statistics that a steward has since withheld

Listed among the known issues of release 0.4.0.

**Symptom.** A replica that missed a steward's `--no-evidence`, and has no quorum, serves its last official graph with that site's statistics.

**Why no rule keeps both promises.** The replica is in the same state whether or not a steward has withheld anything since it was cut off. So it conceals in both cases or in neither.
The requirements say that the last graph stays readable, and that every re-read is identical.

**Failed attempt.** Concealing every site without a quorum takes two lines. Every outage then changes the published graph for all readers, although nobody has withheld anything:
`test_graph_is_readable_without_a_quorum_and_after_a_restore` failed, and the checker's P2 has the same rule. It was undone.
A second trial gave the same result, with 1 of 33 other tests failing. Concealment also sets each separation's `effect_upper` to 1, so an outage would change published values, not only omit them.
Refusing the document instead ends its readability, which is required. A lease, after which the replica conceals, was not built: it breaks the same promise in a long outage, and leaks in a short one.

**Extent.** Entries are applied in order, so the replica has only graphs and tokens from before the steward's change. Each of those tokens could read
the same statistics until that change. Reports conceal every site without a quorum, and bundles, tests and effects are not served.

**Test.** `test_lone_replica_conceals_a_site_that_withheld_its_evidence_meanwhile`, expected to fail.

**Release 0.7.0** takes up what this note leaves open: see [What a cut-off or removed replica can still do](../keys-of-former-replicas.md).
