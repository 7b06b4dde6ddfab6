# A lesser input gets the edge of a derived variable, beside an effect of the main input

**Found by** an independent test, by a model.

**Symptom.** An outcome is linear in eGFR (0.14 per deviation) and creatinine (0.25), at four sites of 80,000 records. Sex is `adjacent` to it in 20 of 20 draws.
With three such outcomes and random slopes, 65 of 840 `adjacent` edges in 150 studies are false, with effects up to 0.11. Release 0.11.0 has 63 of 843. Without creatinine's own effect, none of 20 draws has a false edge.

**Cause.** Not traced. Given creatinine, eGFR and sex can replace each other, and no check leaves the edge of sex `unresolved`.

**Open.** No fix was tried.

**Test.** `test_effect_of_egfr_and_creatinine_is_not_adjacent_to_sex` in `tests/accuracy/test_lesser_inputs.py`, an expected failure.
