# A search that spanned the upgrade from 0.4.0 never ended once a site left

**Found by** two independent tests, of clients' records and of the operator's tools, each by a model.

**Symptom.** The search stayed `running` without a cause, and was recomputed about once a second.

**Cause.** State format 4 gave the search a previous graph. The new leader started anew, but its publication still claimed that baseline,
and was refused because one of the baseline's sites had left.

**Fix.** The publication states that it has no baseline. No cost. No other command that the search retries depends on the previous graph.

**Test.** `test_search_from_format_4_ends_although_a_site_of_its_previous_graph_left`.
