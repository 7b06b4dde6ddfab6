# The moments of a derived variable's input overruled the sampled graphs

**Found by** an independent test, by a model, before the release.

**Symptom.** An outcome depends on creatinine (-0.39) and on eGFR (0.058), at four sites of 80,000 records. Sex was `adjacent` to it, with an effect of 0.02, in 6 of 150 draws. Release 0.11.0 has 1 of 150.

**Cause.** The [fix for weak effects](weak-effect-in-a-triangle-is-unresolved.md) let a moment test that fits overrule the sampled graphs. Given creatinine, sex stands in for eGFR, and that test fits too.

**Fix.** For an input of a derived variable, only the deciding test counts again.

**Cost.** A small effect of such an input, which the sampled graphs lack, stays `unresolved`, as in 0.11.0. In 720 studies of eight generators, the wider rule had confirmed 8 true and 4 false edges. Only the false ones had such an input.

**Test.** `test_moment_test_of_an_input_does_not_overrule_the_sampled_graphs` in `tests/accuracy/test_lesser_inputs.py`.
