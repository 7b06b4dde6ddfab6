# Replication at the sites

**Problem.** In the randomized studies of `check_site_differences.py --traits all`, 8.7% of the `adjacent` edges of 0.10.0 were false. Without differences between sites, none is.
The typical false edge had a deciding set that 2 of the pair's 9 sites hold, and a measurement error at those two.

**Decision.** Every significant record stores `typical_effect`, `shown_effect` and `minority_odds`. The search reads them for sets near each edge's deciding set, and a failure makes the pair `unresolved`.
Those tests are ordinary decided tests, so replay, `verify`, `explain` and concealment need no rule of their own. No site's answer changes.

## Results

| Study | False `adjacent` | Clear `adjacent` | Clear `separated` | Wrong marks |
|---|---|---|---|---|
| Seeds 1-40, 0.10.0 | 284 of 3,285 | 91.4% | 16 of 3,206 | 2 of 4,120 |
| Seeds 1-40, tuned on | 5 of 3,009 | 91.9% | 3 of 3,206 | 5 of 3,739 |
| Seeds 201-220, run once | 4 of 1,504 (0.27%) | 92.5% | 3 of 1,590 | 3 of 1,915 (0.16%) |
| Seeds 221-240, run once after two further fixes | 3 of 1,539 (0.19%) | 93.9% | 1 of 1,596 | 7 of 2,084 (**0.34%**) |
| Seeds 241-280, run once after [a further fix](bugs/nonlinear-cells-of-one-site.md) | 8 of 3,030 (0.26%) | 92.3% | 4 of 3,216 | 1 of 3,808 |

All rows but the first include this release's fixes of dates and censoring. The goal of 0.1% is not reached.

| Clinical study: 0.10.0, then now | False `adjacent` | Clear `adjacent` | Wrong marks |
|---|---|---|---|
| Development, 120 variables, seeds 201-203 | 1 of 1,147, 2 of 1,125 | 86.9%, 85.6% | 1, 2 |
| Held-out, the same | 3 of 952, 3 of 943 | 92.1%, 91.3% | 0, 0 |
| Development, 300 variables, seed 202 | 0, 0 | 80.0%, 80.4% | 0, 0 |
| Seed 201, which showed [a bug](bugs/noisy-profile-residuals.md) | 0, 0 | 84.9%, 83.0% | 0, 0 |

A record grows from 60 to 72 bytes. A clinical search has 13% to 36% more tests. Studies of 500 million rows were not run.
With all of this release's fixes, `run` on `consortium` seed 811 (12 sites, 120 variables, 3 million rows) takes 13.4 s (13.2 to 14.5) against 11.9 s (11.4 to 12.4), and 2% more CPU time. Those are three alternating runs on 32 idle cores. The search's phases explain only 0.2 s of that.

## What each step gave

"Dates" are seeds 1-40 before the fixes of dates and censoring. "No dates" are seeds 41-80 without those three traits.

| Step | Study | False | Clear `adjacent` |
|---|---|---|---|
| A port of the probe, with one fitted mean in the edge model | Dates | 1.55% | 87.5% |
| Wide edge models, and the two changes of verdicts below | Dates | 1.78% | 93.0% |
| Paths are compared on the same sites | No dates | 0.48% | 94.8% |
| Neighbours of one end, a stepwise search among them, and sets that leave no effect | No dates | 0.10% | 93.7% |
| The fixes of dates and censoring, and odds for family tests | Seeds 1-40 | 0.20% | 92.8% |
| The best set with added neighbours gets the limit of a subset | Seeds 1-40 | 0.20% | 91.7% |

- **The edge model must be allowed to be wide.** A subset that opens a path cancels a true edge at some site by chance. With narrow models only, that lost 66 clear edges, and with wide ones 10.
- **Two verdicts lost edges that all sites show.** A mean just above its threshold had less support than one below it, for which the sites' own effects decide (55 edges).
  And a family's test of one contrast overruled the moments' joint test of a categorical variable (65 edges).
- **The last step** gains nothing in these studies. Without it, one of three effects of a mismeasured cause stayed `adjacent` in a study without tiers.

## Rejected

| Option | Result |
|---|---|
| Sets that leave no effect count in every study | The clinical studies, whose slopes are equal, lose 0.7 points: a cancellation there holds at all sites. So the median edge must be heterogeneous |
| No minimum for the shown effect | Two edges of a dense homogeneous study had "disagreeing" sites given a set that nearly cancels them |
| The rule for measurement errors also on sets with added neighbours | One false edge fewer in 80 studies, and 2.6 to 2.9 points lost |
| A path ratio of 1.6 instead of 2 | No false edge fewer, and 0.7 points lost |
| A site's damping bias beyond one error | Noise alone made a separation of a homogeneous study imprecise. Two errors still remove the false edges |
| No marks beside any pair that is independent without adjustment | A dense study lost a fifth of its marks. Only the cycle of four variables is ambiguous |
| A separate kind of test for the replication | Not built: every client and listing would need its name |
| Dropping all sites that lack a conditioner from family tests | Not built: often no site holds a whole deciding set. They leave only if the holders contradict them |

The rules that omit one outlying site, and that discount a minority in a moment test, stay. They keep artefacts out of the parent sets and the plan, which the checks do not touch.

## Second round

The tuning seeds were 1-80 and 501-560. Their answers and plans were stored, so one search took 2 s. A wide stepwise search around each of their about 13,000 dependent pairs was stored too, and rules were compared on those records.
The 30 false edges were too few to choose among rules, so about 1,800 false pairs that other checks had stopped counted as further examples.

| Kind, among the 12 false edges of seeds 1-80 | Count | Cause |
|---|---|---|
| A common cause or mediator that few sites record is missing from the set | 6 | A set without power had the typical effect 0 and ended the stepwise search, or the pair skipped the rules for differing slopes, because few sites cannot show a heterogeneity |
| A mismeasured neighbour is missing from the set | 3 | The same, or its remainder was significant |
| A weak effect that one large site shows | 3 | Nothing asked for a second site |

| 140 tuning studies | False `adjacent` | Clear `adjacent` | Clear `separated` | Wrong marks | `unresolved` without an edge |
|---|---|---|---|---|---|
| Before | 30 (0.28%) | 91.8% | | | |
| The search's loss has the error; no limit on the pair's heterogeneity; one added neighbour; weak effects | 11 of 10,569 | 92.6% | 11 | 23 of 13,541 | 10,250 |
| Less strict for weak effects at two sites or with levels; [separations](#separations-at-several-sites) | 13 of 10,626 | 93.1% | 7 | 23 of 14,029 | 5,763 |
| Remainders given added common neighbours, and one rule that was then dropped | 9 of 10,566 | 92.6% | 8 | 23 of 13,940 | 5,769 |

| Seeds 401-440, never tuned on | False `adjacent` | Clear `adjacent` | Clear `separated` | Wrong marks | `unresolved` without an edge |
|---|---|---|---|---|---|
| Before, on the same answers and plans | 12 of 3,022 (0.40%) | 91.9% | 0 | 1 of 3,978 | 2,836 |
| After | 7 of 3,056 (0.23%) | 93.3% | 0 | 1 of 4,166 | 1,642 |

So the tuning seeds overstate the gain: they lost two thirds of their false edges, and the others two fifths. The rows also include this release's other changes of the method.

| Rejected | False edges removed | Clear edges lost, of 11,214 |
|---|---|---|
| Odds above 1 given the best set, with any number of added neighbours (the earlier rule) | 2 | 170 |
| A dominant path in any best set, from a ratio of 3 | 5 | 230 |
| Any set whose typical effect is under a fifth | 4 | 469 of 9,066 |
| A family's effect under 3 times its lack of fit | 2 | 19, and an edge beside local waves |
| Any effect under 0.015 | 2 | 7, and every weak edge of a very large study |
| A moment test alone, if no sampled graph has the edge | 1 | 7, and the edges of a season with opposite phases |
| Sites that together contradict the effect given any nearby set | 1 | 64 |

### Separations at several sites

The `unresolved` pairs without an edge were as many as the true edges. Most are joined at a few sites by a mismeasured member of the deciding set, or lack a cause because the order is wrong. Often another set leaves no effect at any site.
If slopes differ, a cancellation cannot hold at several sites at once. So `site_separations.py` searches for such a set. The counts are from 58 studies, with 4,111 such pairs and 386 `unresolved` true edges.

| A set with a bound under 0.05 and no significant site | Pairs without an edge | True edges |
|---|---|---|
| Among the challenges, at 3 sites | 627 | 6 |
| From a stepwise search, at 3 sites | 2,013 | 40 |
| The same without categorical ends, at 2 sites | 1,962 | 7 |
| The same at 3 sites (chosen; an end with levels needs all of the pair's sites) | 1,600 | 1 |
| The same at 4 sites | 1,205 | 0 |

It adds a third to the tests of such a study, which is about what the other changes of this round saved. A study with equal slopes does not run it.

## Third round

The answers and plans of seeds 1-80, 201-310, 401-440 and 501-560 were stored. Those 290 studies had 27 false edges of 22,006 (0.12%), and 19 more that the generator does not score.

| Kind | Count | Cause |
|---|---|---|
| The deciding test has at most 3 sites, under a third of the pair's | 8 | Its set has rare members, so no site can disagree, while every smaller set leaves a path open. Five have an effect under 4 times their lack of fit |
| A rare cause is missing from the set | 5 or more | The test given it is inconclusive, because the moments leave a season or a site's ward effects, so no rule called it null |

| Rule, where slopes differ | False edges removed | True edges lost, of 21,978 |
|---|---|---|
| At those few sites, an effect that is weak or under 4 times its lack of fit (chosen) | 5 for the second condition | 50 for it |
| An added common neighbour halves the effect, and leaves under twice the lack of fit (chosen) | 2 | 7 |
| Odds above 2 given the deciding set and one common neighbour (chosen) | 1 | 9 |
| Any deciding test at those few sites | 8 | 2,402 |
| Any effect under 3.5 times its lack of fit | 7 | 159 |
| Any effect under 0.035 | 5 | 100 |
| The rule for added neighbours from a ratio of 1.25, up to 3 times the lack of fit | 3 | 122 |
| A weak effect that most sampled graphs lack | 1 | 0; dropped, since no small study shows it |

The rule for added neighbours would cost 30 of 5,261 edges in the clinical studies, whose slopes are equal, and remove none there.

| With this round's other fixes | False `adjacent` | Clear `adjacent` | Clear `separated` | Wrong marks |
|---|---|---|---|---|
| The 290 tuning studies, before these rules | 27 of 22,006 | 93.1% | 7 of 23,224 | 52 of 29,099 |
| After | 19 of 21,887 | 92.6% | 7 | 49 of 28,969 |
| Seeds 701-740, run once on commit c9c44a41 | 2 of 3,088 (0.06%) | 93.3% | 0 of 3,261 | 0 of 4,263 |

Two events do not show that the rate is under 0.1%: their 95% interval is 0.01% to 0.23%. The earlier method did not run on those seeds.
One joins the date to an event with an effect of 0.018, beside a cause that six sites record. The other has a mismeasured member of its separating set.
The 22 scripts of small cases and their controls held on three seeds, and so did the checker's seeds 1137 and 1142.

## What remains

The false edges of the tuning seeds have four causes. A mismeasured variable is in the true separating set, at most of the sites with power. A cause is recorded at two or three sites. A site's own ward effects or date leave more than the lack of fit. Or the order reverses a variable that few sites hold, which also gives most wrong marks.

**An error at all sites with power cannot be found.** Let a and b be effects of z, and let z* be z with an error at the large sites. Given z*, a and b are dependent there. With normal variables, a second model has a direct edge from a to b at all sites, no error, and exactly the same distribution at the large sites.
The two models differ only in the small sites' answers. If those have no power, any rule that withholds the edge in the first model withholds it in the second. Asking for more sites with power only moves the boundary: a study with two large sites then confirms no edge beside a strong path.
With two sites of 300,000 records and six small ones, no false edge remains from 6,000 records a small site, and one or two of three remain at 2,000 to 3,000 (one seed). `test_error_at_the_only_sites_with_power_gives_no_edge` is expected to fail.

The remaining `unresolved` pairs mostly have a dependence at a minority of the sites given every set. An edge that only those sites have would give the same answers. About 6% are pairs with a date, whose shapes the pooled matrix only predicts for a categorical variable.
