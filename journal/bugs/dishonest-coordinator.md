# A dishonest coordinator can stall a site, exhaust its memory, or use both quotas

Known from the manual's limits. Memory is bounded now. The other two stay open, and neither exceeds the lifetime budget.

- **Both quotas.** A query that the exploratory quota refuses is answered when its batch is labelled official. A site has no other source for the label. A fix needs a party
  outside the coordinator that signs official queries, and since a search chooses them adaptively, that party would have to replay the search.
- **Stalling.** No fix is possible at the site: all work comes from the coordinator, and one that sends none looks idle.

## Memory, threads and disk

A model read the site's code for everything that a coordinator can make grow.

| Unbounded | Bound |
|---|---|
| 4,096 held batches of any size, and dropped ones stayed in the compute queue | 16 MiB of encoded batches, and 8 MiB for one. Further ones wait at the coordinator |
| A response of 256 MiB, which decodes to about 20 times that | 24 MiB. The coordinator ends an update after 8 MiB |
| A thread and a socket for each request that was abandoned for an announced leader | 16 requests at a time |
| Forged ledger entries, which count as spent even if they cost nothing | A million charges and members under other keys |
| Stored answers whose charges the coordinator rejects | They are deleted once over 4,096 |

**Cost.** Deferred batches are sent again with each poll. A site whose earlier secrets have over a million charges cannot start. By the sizes above, hostile
messages can still take about 1 GB; that was not measured.

**Tests.** `tests/site/test_resource_limits.py`. `test_exploratory_query_cannot_be_relabelled_as_official` and `test_coordinator_that_drops_a_charge_does_not_stall_other_batches` are expected to fail.

**Since [epochs](../epochs.md).** A request has no kind, and a cohort answers one query in each round (`test_cohort_answers_no_second_query_of_a_round`). A batch has at most 32 distinct queries, a cohort at most 1,000 fits, and the store at most 64 unpaid answers beside the summaries.
