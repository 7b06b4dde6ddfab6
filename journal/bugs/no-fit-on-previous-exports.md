# Open in part: a fit lacks the refreshed sites while the graph uses previous exports

Found by the [fault campaign](../fault-campaign-of-0.8.0.md).

**Symptom.** For up to the first 14 days of a quarter, a fit has only the sites that have not refreshed. It is refused if they are too small.

**Cause.** A refresh deletes the earlier records and keeps their answers. A search needs only those answers, but a fit needs new ones.

**Tried.** [Fits while exports wait](../fitted-effects.md#fits-while-exports-wait) has the options. The one that keeps the graph's roster gave wrong effects.

**Test.** `test_fit_can_start_while_the_graph_uses_a_previous_export` is an expected failure.
