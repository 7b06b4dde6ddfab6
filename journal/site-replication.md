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

## What remains

Of the 7 false edges in seeds 201-240, five have a mismeasured variable in the true separating set, and two omit a cause that few sites record. No test can find an error that all sites with power share:
`test_error_at_the_only_sites_with_power_gives_no_edge` is expected to fail. The wrong marks mostly lie at variables that few sites hold.
