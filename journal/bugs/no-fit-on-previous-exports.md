# No fit can start while the graph uses previous exports: open

Found by the [fault campaign](../fault-campaign-of-0.8.0.md).

**Symptom.** A fit is refused if the graph uses the previous exports of over a fifth of the sites. That can last for the first 14 days of a quarter.

**Cause.** A refresh deletes the earlier records and keeps their answers. A search needs only those answers, but a fit needs new ones.

**Test.** `test_fit_can_start_while_the_graph_uses_a_previous_export` is an expected failure.
