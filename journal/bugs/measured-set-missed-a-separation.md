# A pair was `adjacent` although a moment test of its true separating set was independent

Found by the checker's test (`mixed`, seed 2) after answer version 5 changed the noise, and diagnosed by a model. It failed 2 of 3 runs: those in which all 5 sites were sources of the plan.

**Symptom.** `category_2` and `lab_5`, which two sites hold together, were `adjacent` with an effect of 0.083. Given `sex` and `lab_6`, the effect was 0.017 with an error of 0.014.

**Cause.** The sampled orders put `lab_5` before both of its causes, and the pooled matrix did not predict the separation, since the sites differ. `measured_sets.py` ran the right test, but counted a set only if it excluded half of the effect. This one's bound was 0.54 of it.

**Fix.** The share is 0.75. The pair is then `unresolved`.

**Cost.** An independent test, by a model, compared the shares 0.5 and 0.75 on its own random graphs. In 200 small, dense studies of 5 differing sites with 4,000 records each, the true `adjacent` edges fell from 5,101 to 4,875, with 2 and 3 false ones.
In 586 other studies they fell from 20,999 to 20,984, with 1 and 0 false ones. The author's unused seeds had shown no cost:

| Studies | `adjacent` | False `adjacent` | False `unresolved` |
|---|---|---|---|
| 240 of the checker, seeds 29200 to 29439, in total | 3,297 and 3,297 true edges | 0 and 0 | 268 and 271 |
| Held-out clinical, 40 variables, mean of 8 | 81.2% and 81.7% of clear edges | 0 and 0 | 15.6 and 15.2 |
| Development clinical, 40 variables, mean of 8 | 63.7% and 64.8% | 0 and 0 | 23.9 and 24.4 |
| Both generators, 120 variables, 4 in total | 1,156 and 1,155 clear edges | 1 and 1 | 195 and 193 |

Those studies show no gain either. A noisier test of the true set still leaves such an edge.
The change alters some plans, and so their noise. `test_bound_covers_an_effect_that_a_wrong_order_cancels` then passed with its one draw, although 4 of 9 draws show that open bug. It now checks 4 draws.

**Test.** `test_faulted_run_keeps_every_promise_and_each_planted_violation_is_reported`, unchanged. It shows the bug only in most runs, and no deterministic test does.
