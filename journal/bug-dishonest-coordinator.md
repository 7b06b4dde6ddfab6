# A dishonest coordinator can stall a site, exhaust its memory, or use both quotas

Known bug K27, from the manual's limits. It stays open. None of the three exceeds the lifetime budget.

- **Both quotas.** A query that the exploratory quota refuses is answered when its batch is labelled official. A site has no other source for the label. A fix needs a party
  outside the coordinator that signs official queries, and since a search chooses them adaptively, that party would have to replay the search.
- **Stalling.** No fix is possible at the site: all work comes from the coordinator, and one that sends none looks idle.
- **Memory.** By a reading of `site/agent.py`, a site holds up to 4,096 batches of 16,384 queries, and a dropped batch stays in the compute queue until its turn. A bound on the queued
  queries would fix that. There was no time for an attempt, and it was not reproduced.

**Test.** `test_exploratory_query_cannot_be_relabelled_as_official` is expected to fail. The other two have none.
