# Deciding colliders

## Problem

The first search decided each unshielded triple X - M - Y from the one set S that had separated X and Y. It already
asked for two tests, X and Y independent given S and dependent given S and M, which stops a chain of weak effects from
looking like a collider. With an oracle it was exact. On simulated data adjacency F1 was 0.99 on the demo, but only 81%
of its arrowheads were right, and a 300-variable search reported 4,439 conflicts.

My first guess was weak effects. It was wrong. Labelling each triple with the truth showed that non-colliders were
nearly always right, while 22% to 24% of the colliders in mixed-type studies were false, and both tests of each were
clear. The cause is cancellation: the path through M and another path have opposite signs, so some set without M
separates the pair, and adding M uncovers the other path. The greedy skeleton search makes this worse, because it looks
for the smallest effect.

## Options

Each policy was applied offline to the same triples, with every subset of up to 8 neighbours of each end. Cells are
wrong decisions / undecided triples, among triples whose two edges are true. Seeds 1 and 2, which tuned the search.

| Policy | demo (122 triples) | homogeneous 1 (557) | homogeneous 2 (548) | combined (332) | Gaussian (1,728) |
|---|---|---|---|---|---|
| The one separating set | 10 / 1 | 23 / 3 | 26 / 1 | 17 / 22 | 42 / 0 |
| Conservative: all sets agree | 0 / 19 | 0 / 40 | 0 / 66 | 3 / 83 | 0 / 77 |
| Majority of the sets | 1 / 1 | 4 / 3 | 5 / 8 | 6 / 12 | 0 / 2 |
| The set with the lowest upper bound | 0 / 0 | 11 / 3 | 8 / 3 | 6 / 25 | 9 / 2 |
| Smallest effect with M against without (PC-Max) | 0 / 0 | 10 / 0 | 3 / 0 | 8 / 2 | 9 / 0 |
| The same, with a margin of half the threshold | 0 / 3 | 1 / 16 | 2 / 20 | 1 / 26 | 0 / 49 |

Counting sets and weighing their effects fail on different triples, so the search does both. Each independent set votes
with a weight that falls with its effect and its standard error. The winner needs three quarters of the weight, and its
smallest set must still pass the two tests. Soundness comes from those two tests alone; the vote only selects and vetoes.

## Whole searches

Sums over 12 studies (25 to 300 variables, 2,426 true edges), moment tests only. The tester was still being tuned, so
compare figures only within one table. Each row changes one thing.

| Variant | Wrong arrowheads | Wrong tails | Circles | Contradictions | Tests |
|---|---|---|---|---|---|
| Chosen: 6 neighbours an end, weighted, three quarters | 37 of 2,180 | 25 of 1,261 | 1,367 | 189 | 1.49M |
| No neighbours: subsets of the one set | 171 of 2,366 | 31 of 1,355 | 1,089 | 4,912 | 0.91M |
| 4 neighbours | 37 of 2,181 | 22 of 1,239 | 1,388 | 230 | 1.16M |
| 8 neighbours | 43 of 2,170 | 28 of 1,266 | 1,372 | 194 | 1.72M |
| Weights ignore the effect | 29 of 2,080 | 17 of 1,090 | 1,626 | 91 | 1.49M |
| Simple majority | 43 of 2,201 | 25 of 1,286 | 1,321 | 293 | 1.48M |
| Unanimous | 26 of 2,038 | 17 of 1,031 | 1,711 | 57 | 1.57M |

The vote is the gain; its parameters trade about 30 circles for one wrong mark. Most of the remaining wrong marks sat next
to a missing edge (`search-hubs.md`, `search-cancellation.md`). After those two fixes, 4, 5 and 6 neighbours gave 41, 30
and 26 wrong marks for 1.28M, 1.46M and 1.63M tests, so 6 stayed.

## When the true separator is never observed

With variables split into blocks that no site holds together, 6% to 9% of the arrowheads were wrong again. There the set
that cancels is often the only independent one, so it wins the vote. A true separating set has an effect near zero, and a
cancelling one has any effect up to the threshold. Sums over the 12 studies and 6 with heavy overlap:

| A collider also needs | Wrong marks | Circles |
|---|---|---|
| Nothing more | 51 | 1,867 |
| The dependent test's lower bound above the independent test's effect | 46 | 1,873 |
| The dependent test's effect above 3 x the independent test's upper bound | 38 | 1,951 |
| The independent test's effect below 0.7 x its margin (chosen) | 24 | 1,984 |

The first condition added nothing to the chosen one. The three block studies still have 6, 0 and 5 wrong marks: paths that
cancel exactly, with the separator unobserved, give the same tests as a collider.

## Contradictions

Each mark records the facts and marks that it used. A contradiction is traced to its facts, and the least credible one
is discarded. The first version then restarted the orientation. With one hidden factor behind 100 variables, and with a
mean degree of 12, it was still in its first orientation after 54 and 85 restarts and 45 s. Now only the marks that used the
discarded fact are retracted, and the weaker colliders behind the same arrowhead go with it. In a design of two blocks of
sites, the search's time under the profiler fell from 29 s to 11 s (a cheaper reachability loop is part of that).
