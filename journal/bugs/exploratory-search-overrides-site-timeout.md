# An exploratory search committed the plan without a site that the official search waited for

Found by an independent test, by a model (`exploratory_search_overrides_site_timeout.py`).

**Symptom.** The official search had a `site_timeout` of 600 s, and its plan lacked a site that was down for 25 s.

**Cause.** Any search derives the plan once its own timeouts have passed and the official quorum is met.

**Fix.** An exploratory search in which a site has timed out derives nothing while an official search with another `site_timeout` is running. That search derives the plan.
A first attempt also made official searches wait for each other. An existing test refuted that: the later one replaces the earlier one's graph, and must not be blocked by it.

**Cost.** Such an exploratory search waits as long as the official one.

**Test.** `test_exploratory_search_derives_no_plan_without_a_site_that_the_official_one_awaits` in `tests/coordinator/test_plans.py`.
