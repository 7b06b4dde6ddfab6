# Adjustment sets on a graph that is not a complete PAG

## Problem

The generalized adjustment criterion looks only at paths of definite status. That is right in a complete PAG, where a circle
says that both marks occur. In a published graph a circle may be an arrowhead with too little support, and an unresolved or
never-observed pair may or may not have an edge.

## Options

| Option | Outcome |
|---|---|
| The criterion as published, with undetermined pairs as edges | Not built. `a o-o b o-o c` would count as a non-collider although it may be an unsupported collider, and an unresolved edge could make another visible |
| Enumerate the consistent graphs | Exponential |
| One walk that treats each circle as either mark, and takes non-colliders from the recorded separating sets | Chosen. 2 ms a pair at 300 variables |

## Results

I expected the walk to refuse many effects that the criterion identifies, because it also follows paths of indefinite status.
On 550 true PAGs of 10 and 14 variables it identified 2,341 effects, dagitty accepted every set, and dagitty identified 13 more.
Those 13 were not examined. No set and no claim of a zero effect was wrong in the true DAG, also after weakening.

| Share of marks and pairs weakened | Identified | Zero effect | Not identified |
|---|---|---|---|
| 0 | 2,341 | 40,413 | 20,546 |
| 5% | 1,565 | 32,740 | 28,995 |
| 20% | 180 | 16,491 | 46,629 |

Soundness is expensive on an uncertain graph. Even a true PAG identifies only one in ten of the effects that may be non-zero.

## Whether a tail from R1 may skip the check of power

An edge is free of confounding if a separation had the power to show that. `_excludes_confounding` skips the check if rule R1 gave the tail from the same variable, and a review doubted that. The shortcut stays.

With exact separations, and with the check skipped for every edge, all 2,849 identified effects were right. That covers the 4,096 graphs of 4 variables with any confounded pairs, and the 11,264 graphs of 5 with at most one.

`python -m benchmarks.visible_edges` runs the real search on 20,000 records from each of those 4,096 graphs. Of 362 identified effects, 360 also pass the check, and the other 2 are right.
That is expected, since R1 needs a dependence whose lower bound exceeds the separation's bound, which is nearly the same condition.

The run showed something else. Of the 360 effects, 112 have some confounding, 18 by over half of their slope, and 13 have no true effect of that sign. Half of all pairs are confounded in these graphs, so paths often cancel.
The 18 rest on separations that hold only within sampling error. A stricter check does not help: where the bound is under 15% of the edges' product, 40 of 159 are still confounded, and 4 by over half.

That is a limit. Paths that cancel exactly give the same distribution as a graph without them, in which the effect is identified. So any rule that identifies the effect from the answers in that graph also does so in the confounded one.
