# Review of the method's changes in 0.10.0

A model that wrote none of the changes looked for false claims that release 0.9.0 did not make. Both releases searched the same tables with the same
noise seeds, through `run_reference`. The generators were written for this review, and the seeds are tuning seeds unless the text says otherwise.

## Seven false edges in a registry

On `registry` (300 variables, 40 sites, 20 million rows), seed 510 had 7 false of 906 `adjacent` edges. Release 0.9.0 has the same 7, of 901, so no change caused them.

Four end at `lab_093`, which the order put before its cause `lab_130`. The four are causes of `lab_130`, and the search found the sets that add it.
`is_contradicted` dropped those sets, because six "certain causes" of `lab_130` were independent of `lab_093`, which makes `lab_130` look like a common effect.
One was a true cancellation (sex). The other five are no causes: they were in every sampled graph, but their own tests with `lab_130` are independent.
The likely reason is the bias of the pooled matrix beside a selectively recorded panel.

A cause now counts only if its own test is not independent. Seed 510 then has 3 false of 899, but it found the fault, so that is no fresh measurement.
On 37 stored studies with 5,218 `adjacent` edges, one true edge became `unresolved`, and no other count changed.

The other three remain. Two lack a true parent that was separated (`lab_293`, `lab_122`) beside a lack of fit of 0.05 to 0.09. The third has two effects of its later end in its set.

## The test across sites

Three variables with one site for each pair gave no false separation in 16 settings with a true edge, where the sites differed in a variance, a prevalence or an intercept.

Larger studies had 24 variables and 6 sites of 80,000 records, each with half to three quarters of the variables. A third had equal sites, a third had differing slopes,
scales and intercepts (`tests/accuracy/test_unheld_sets.py`), and a third had binary variables and curves with differing scales and intercepts. Units were not varied apart from those scales.

| 199 studies, about 9,000 edges | `adjacent` | False | Separated edges | Wrong marks | `unresolved` |
|---|---|---|---|---|---|
| 0.9.0 | 2,933 | 11 | 41 | 14 | 11,699 |
| 0.10.0 before this review | 2,959 | 9 | 58 | 9 | 10,981 |

My first reading, from 36 studies, was a regression to fix. On all studies, 12 of 4,659 separations across sites were false, against 48 of 39,041 others. Every stricter rule only traded rates:

| The pair stays `unresolved` if | False separations removed, of 12 | Right ones removed |
|---|---|---|
| A tenth of the sampled graphs have the edge | 5 | 444 |
| The effect exceeds 2 standard errors | 5 | 310 |
| The probability of an edge exceeds 0.01 | 8 | 402 |
| It exceeds 0.005 | 10 | 557 |

The method elsewhere lists about 30 pairs for each edge, and these list 50 to 90. The test stays as it is, with an expected failure.

## An omitted cause whose set no site holds

The false edges of both releases were 3 to 4 in 1,000 in those studies. The new challenge by an omitted cause found the cause, but was dropped as untestable, on the
assumption that the coverage checks handle it. They handle only two variables that are never observed together. Five variables at three sites reproduce it.

| An untestable challenge counts | False edges removed, of 9 | False of the `adjacent` edges in 48 further studies (0.9.0: 2 of 578) | Result |
|---|---|---|---|
| If its cause is independent of neither end | 7 | 0 of 511 | It also cost 0.3 to 0.9 points of clear edges in clinical studies |
| The same, and only if no site holds the set | 7 | 0 of 511 | It left both edges of a chain of three variables `unresolved` if each site holds one pair, which an existing test forbids |
| If no site holds the set, and twice the product of the cause's partial correlations exceeds the effect | 3 | 1 of 583 | It missed the case of five variables, where the sites' differences cancel a partial correlation |
| The same, with the larger of the plain and the partial correlation (chosen) | 3 | 1 of 583 | |

The other six need a bound on how far the pooled matrix can understate a path when slopes differ. One of them is an expected failure.

## The level of a challenge, and derived rivals

| Generator | Release | `adjacent` | False | Wrong marks | `unresolved` |
|---|---|---|---|---|---|
| 80 studies of 21 variables, 3 hidden ones, curves and 63,000 records | 0.9.0 | 2,912 | 0 | 3 | 587 |
| | 0.10.0 | 2,970 | 0 | 3 | 523 |
| 120 studies in which a score causes four outcomes, and its main input has many other effects | 0.9.0 | 1,820 | 7 | 0 | 1,942 |
| | 0.10.0 | 2,112 | 10 | 0 | 1,663 |

The second generator (`tests/accuracy/test_derived_rivals.py` has its linear form; seeds 1 to 120) is chosen against the prior odds of a rival. One false edge of 0.9.0 is gone, and four are new. Two of those vanish with
the earlier level of a challenge, and the other two without the refutation of derived rivals. So both changes do make false edges, but 3.8 and 4.7 in 1,000 do not differ significantly,
and [the stored clinical studies](challenges.md) gained clear edges without a new false one. Both stay, with an expected failure. In both releases, 145 of the 480 effects of the score are `separated` from it.

## The fixes on the reporting seeds

The 30 clinical studies of [the manual](../docs/accuracy.md#clinical-registries) ran through `fedcausal run` before and after both fixes, with the same files and noise. Nothing was tuned between the two runs.

| Without tiers | Before, 07656b68 | After, 1ec419fe |
|---|---|---|
| False `adjacent` edges | 12 of 12,452 | 12 of 12,444 |
| Wrong marks | 7 of 9,292 | 7 of 9,277 |
| `registry`, seed 601 | 1 false of 1,029 | 1 false of 1,025 |

So the fixes cost 8 edges there, and removed no error. Their gain is shown only on the studies that found them.
