# Review of the test changes of release 0.8.0

A model that wrote none of the changes reviewed the tests' differences from commit 82b404f. It asked whether each replaced test was wrong or had lost its mechanism,
or whether a promise that still applies had been weakened. For most doubtful changes, it ran the original assertion on the new code.

## Restored

| Test | Change | Original assertion on the new code |
|---|---|---|
| Mostly clipped outcome (`effects/test_validity.py`) | Limits for each of four seeds became medians over ten | Fails on seeds 1 to 3 at a limit of 8, which is a regression. Seed 1 gives 0.11 (0.05 to 0.18) for a true 0.23. Now expected failures |
| Conditioner at a small site (`independence/test_verdicts.py`) | `inconclusive` was no longer required | Fails, which is a regression: a true effect of 0.02 is `independent`, with an `effect_upper` of 0.077. The search keeps the edge. Now an expected failure |
| Sparse mediator (`accuracy/test_known_errors.py`) | An expected failure became a test of a note | Still fails, and release 0.7.0 had the same note. An expected failure again |
| Addition (`accuracy/test_known_instability.py`) | The test keeps the committed plan | The change is right, since an addition answers that plan. A second test derives a new plan, and seeds 12, 15, 16 and 17 are its expected failures |
| Subgroups (`effects/test_subgroups.py`) | An error of 1.5 margins replaced coverage | Passes |
| Count gate of missing values (`queries/test_moment_answers.py`) | 150 values became 200 | Passes |
| Noise and rho (`queries/family/test_features.py`) | 30 variables became 60, and rho was multiplied by 4 | Passes |

## Kept

| Change | Reason |
|---|---|
| `false_adjacent <= 3` replaced `adjacent_not_common == 0`, and more edges are `adjacent` under overlap or a low `max_depth` | The search now reads the sizes of correlations. Of 252 edges that exact IOD leaves open, 249 are true. The other 3 have expected failures, and the test now also requires none on the other 198 seeds |
| The test of the variables' order disables the replicates' draws | The old tester had no draws in that test. With them, one mark changes on one of four seeds |
| `log_p` and the interval agree with the verdict only outside a zone | The [method](../docs/method.md) defines that zone as `inconclusive`, and the test bounds it on both sides |
| A variable that one sex lacks is `inconclusive` with sex | No record could show independence, so the old assertion was wrong |
| The tests of `borderline` and of instability search for an input near the threshold | The threshold moved. The required results are the same |
| Two verdicts beside incomplete variables come from the family test | `fedcausal test` gives that test. The moment tests alone no longer give those verdicts |
| A separation's `effect_upper` is 1.12 times its test's, within 1% | The bound has a new scale, which the test derives |
| Either collider of the small hidden-confounder study may be unresolved | The graph is symmetric, and a wrong mark or a second unresolved pair still fails |
| Empty cells | The old limits remain as expected failures. The adjusted odds ratio was omitted before, so its bounds are new |
| Coverage when sites differ has 36 seeds instead of 12 | The required shares are the same |
| The system's failover test reads the decided tests after the kill | `coordinator/test_standby.py` compares those from before the failover. It stops the leader in one process, so no test makes that comparison across a SIGKILL |

## Limits of the review

For the sites, privacy, ingest, the coordinator, the clients and the web app, the review read mostly the changed assertions and test names, and not their inputs.
It did not check that each promise of a deleted file (tables, row-level tests, quotas, pools and the old search) has a successor.
