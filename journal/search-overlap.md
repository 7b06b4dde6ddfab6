# One sound PAG over overlapping variable sets

## Problem

Each site's variables have their own ancestral graph, in which the variables that it lacks are hidden. An edge there may be
a path in the whole graph, so FCI's rules, which assume that their edges exist, can give wrong marks.

## Options

| Option | Result |
|---|---|
| Exact IOD: enumerate the consistent graphs | Built, as the oracle. 5 variables have 24,259 equivalence classes; 6 variables take up to 21 s, with each relation packed in one integer (over 55 s with the general separation kernel) |
| FCI on each site's variables, then merge | Not built. 40 searches, each on a graph made dense by up to 180 hidden variables |
| General inference over all ancestral statements, such as "independent, so neither causes the other" | Not built. With a minimum effect the ends of any long chain are independent, and one such statement spreads |
| One skeleton, with the rules restated as statements about ancestry | Chosen |

## Why it is sound

Two facts hold in every margin. If X and Y are independent given S, and dependent once M is added, M is an ancestor of
neither. If S is minimal, each member is an ancestor of X or Y. Read an arrowhead as "is not an ancestor", a tail as "is
one", and an unshielded non-collider as the second fact. Then R1 to R3 and R5 to R10 follow from transitivity and
acyclicity, and none needs its edges to exist. R4 does, so it tests its path's edges within the variables of the separating
test, which one site holds. Where no site holds X, M and Y, tests of X with M and of M with Y give the same facts.

This is why a mark on an unresolved pair is unconditional. It also lets separated pairs carry marks internally.

## Getting to 95% of IOD's marks

The first version lacked marks in a case such as X -> W -> M <- Y, with sites {X, W, M} and {X, M, Y}. The second site sees the
collider X -> M <- Y, but the merged skeleton has no edge X - M, and W and Y are never observed together. The search now adds
such a triple when no site holds the separator of X and M together with it, at most 3 for each end of an edge. The rule
`descendant` then carries the arrowhead to W - M. Together they reached 98% on 1,500 cases of 4 and 5 variables, and 96% to 97% on
fresh cases of 4 to 6. On data
they change little (51 wrong marks and 1,867 circles either way, over 18 studies).

What is still missing needs reasoning about paths through pairs that are never observed, such as "if Z caused both, another
site's independence would fail". The same holds for statuses: the search calls 57% of the edges that all IOD graphs share
`adjacent`, and the rest `unresolved`. For up to 6 variables, `--algorithm iod` settles both.

## Which pairs are unresolved

"Some neighbour is never observed with the pair" would leave nearly every hub edge unresolved. The marks narrow it down: if one
end causes the other, the effect's parents separate them, and otherwise either end's D-Sep set does. A pair is unresolved only
if, in a case that its marks allow, each such pool has a subset without a verdict. With 40 sites that each hold a random 40% to 97%
of 300 variables, no edge was unresolved by overlap. With two blocks of 100 variables that no site holds together, 602 of 716 were, as
they must be: any variable of the other block could confound them.

A variable between the two ends may be observed with them although their neighbours are not. Unresolved pairs are therefore also tested against their other possible ancestors.

## Exact IOD on data

With an oracle the list always holds the true PAG. On 160 sets of 5 variables from four simulated studies, it was empty in 106: a single
weak effect that reads as independence fits no graph. I had expected this to be rare.

| Independent tests that a graph must explain | Lists that are not empty | Lists with the true PAG |
|---|---|---|
| All | 54 | 42 |
| Those with an effect below half their margin | 105 | 78 |
| Each pair's separating test | 139 | 76 |
| The same, also ignoring weak dependences | 143 | 76 |

The search tries all, then each pair's separating test, and then drops these in turn, so the list is never empty. The true PAG of a few variables
often has edges for long hidden paths, too weak for any test, so it is in only about half of the lists.

## A test across sites

With 15% latent variables, and 10 sites that each hold half to three quarters of 60 variables, F1 was 0.83 on five tuning seeds
(`dense_graphs --variables 60 --degrees 5 --sites 10 --rows 3000000 --latent-share 0.15 --held-shares 0.5 0.75`). Of 350 false `unresolved` pairs, 238 had no independent test and
were in under a tenth of the sampled graphs. The pooled matrix had found their separators, but no site held those.

A moment test that no cohort holds now joins the correlations of the cohorts that hold each two of its variables. F1 rose to 0.93, with the same false edge and one more missed edge.

| Choice | Reason |
|---|---|
| It can only show independence | Slopes that differ by site make an independent pair look dependent. They hide an edge only by a cancellation, which the rules for challenges allow for |
| It does not read the repaired pooled matrix | That matrix depends on every site. A bundle conceals a moment test only if a withheld site holds two of its variables, and recomputes all others without that site |
| Each correlation has its own variance between sites | One ratio for the study would be more stable, but would also depend on every site |
| A batch averages only its own variables | With 200 sites few sets are unheld, and the whole matrix of 1,000 variables would take seconds |

On ten unused seeds, F1 is 0.91 (0.78 to 0.97), with no false one among 1,320 `adjacent` edges. The target of 0.93 is missed.
Most remaining pairs are in nearly all sampled graphs: a parent of the later end shares a hidden cause with it, and joins its own parents to that end. Dropping that parent separates them, but a cancellation would too.
Accepting the set if it separates two such parents at once would add about 0.01, and separate 11 weak true edges in 60 small studies with hidden causes. It was not built.

`fedcausal test` first called such a pair `untestable` although the graph separated it, because it chose a family that no cohort could answer. It now skips those families.
