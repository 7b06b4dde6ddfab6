# Two reports blocked the last graph

Found by an independent test of the coordinator, by a model.

**Symptom.** With a site that withholds its evidence, `GET /v1/graphs/latest` took 273 s while two reports were rendered. Views, exports, diffs and bundles waited in the same queue.

**Cause.** All of these shared two worker slots.

**Fix.** Tasks that read only the graph have two slots of their own. The others have three, of which reports and stability take at most two.

**Cost.** Up to three more worker processes on a replica, one of which loads tests or answers.

**Test.** `test_graph_and_bundle_are_served_during_long_reports`.
