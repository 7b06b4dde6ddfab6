# 200 sites, 1,000 variables and 100 million rows

## Problem

This size had never run end to end. The questions and the machines are in [serving-analysts](serving-analysts.md#questions-for-separate-machines), and docs/performance.md has the final run.

No machine holds all records, so the reference has two parts: each machine computes its sites' answers again from their files, and `verify` derives the plan and the graph from the bundle's answers.
The first part covered 168 of 183 cohorts. The largest site had not finished when the machines were given back, and the machine that ran `verify` did not check its own 14.

## The first run stalled

The leader was deposed three times in the family round. The follow-up round then did not end in 5 minutes: the leader's event loop was saturated, and the sites' requests timed out.

| Cause | Share of the leader's loop | Change |
|---|---|---|
| Each step of the search rebuilt and validated every site's dictionary, in one iteration | 69% during the stall | The result is cached, and the check of declarations sorts only declared variables |
| Each answer decoded the round's query again, and each repeated offer its dictionary | 11% | The last two large queries are cached by their bytes |
| All uploads were read in the same iteration | Not separated | Four chunks are read in each iteration |
| Each response hashed all identities for the log position | 25%, in an earlier probe with 500 sites | It is built once for each entry |

With these changes, and a restart of the replicas, the stalled round ended within about 20 s. The second run had new replicas and site directories, and other changes of the same hour. Its summaries took 17 s in place of 38,
and its follow-up round 19 s. It had no election without a fault, and its graph had the same scores. The first three changes were measured only together.

## What remains

Deriving and searching take 318 of the 396 s, on 2 to 3 of 8 cores. In the first run's derivations, the order sampler had 38% of the samples, and building the strata 17%.
The search loaded for 38 s, although its process had just derived the plan.

| Why a clear edge is unresolved | Count |
|---|---|
| It is dependent given its likely causes, but not given other possible causes | 457 |
| Its test shows neither a dependence nor its absence | 208 |
| A test separates it, but the bound allows a notable effect | 70 |
| Other graphs explain the correlations | 39 |
| Other reasons | 39 |

## 500 sites

On 4 cores, 419 of 500 sites were online after 6 minutes, because the idle sites alone used the cores. On separate machines all came online, with 100 variables and 30 million rows.
At the start of each round, TLS handshakes took 20% to 45% of the replicas' event loops, the sites' connection timeout of 3 s expired, and the peers reported the leader as slow. Its successor then got 500 new connections.
That happened twice while the sites enrolled, and four times in the search's first 150 s. The summaries took 59 s. The sites shared their machines with other work, and the run was ended before its publication.

[many-connections](many-connections.md) has the fix.
