# A lesser input got the edge of a derived variable, beside an effect of the main input

**Found by** an independent test, by a model.

**Symptom.** An outcome is linear in eGFR (0.14 per deviation) and creatinine (0.25), at four sites of 80,000 records. Sex is `adjacent` to it in 20 of 20 draws.
With three such outcomes and random slopes, 65 of 840 `adjacent` edges in 150 studies are false, with effects up to 0.11. Release 0.11.0 has 63 of 843. Without creatinine's own effect, none of 20 draws has a false edge.

**Cause.** Given sex and age, the outcome could as well be a cause of creatinine, so the order often puts it first. That order needs edges from sex and age, and no challenge had both eGFR and creatinine, which nearly fix them.

**Fix.** `check_lesser_inputs` tests each lesser input given both. If none keeps an effect, and 2% of the sampled orders put the outcome after the main input, their edges are `unresolved`.

**Options.** Doubting the edges unless that test is `dependent`, in any order, would hit one to seven true edges of most clinical studies, such as that of age and height, so it was not scored.
Accepting an `inconclusive` test, and scores with five inputs, lost 11 true edges in 48 clinical studies. The final rule loses 1.

**Result.** In 40 studies with three such outcomes, false edges fell from 43 to 2. In 40 with unused seeds, they fell from 44 to 10.

**Open.** Half of the rest have slopes that cancel given sex and age, so that the outcome is `separated` from creatinine. That is the known limit of cancelling paths.
In the other half, the test given both still shows an effect, or creatinine has no link to the outcome.

**Cost.** A true cause of the main input can lose its edge from a lesser input, if no test given both shows it.

**Test.** `test_effect_of_egfr_and_creatinine_is_not_adjacent_to_sex` in `tests/accuracy/test_lesser_inputs.py`.

**Expected failure.** `test_effect_of_bmi_and_weight_is_not_adjacent_to_height` in `tests/accuracy/test_open_false_edges.py`. Slopes of 0.25 and -0.2 give the false edge in 7 of 8 draws. The outcome is then `separated` from both of its causes, and most of those draws have wrong marks.
