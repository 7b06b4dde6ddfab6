# A categorical cause was separated if its effects differed between sites

**Found by** tracing the separations that exceeded their bound in the development generator.

**Symptom.** Ethnicity was `separated` from a diagnosis, although every sampled graph had the edge, and the moment test had a z-score of 16.

**Cause.** A family test reports its first contrast, unless another has a mean above 3.5 errors. Sites that release different levels have different effects on a contrast, and that variance widened the error of its mean. The sites' own effects were then ignored.

**Fix.** `select_deciding_rows` also selects a feature whose sites show effects by themselves.

In the other direction, a moment test with an effect of 0.017 kept an edge between two subgroups' variables against four independent family tests, which lacked the power to refute it. Such a dependence under 0.6 of a notable effect is now `inconclusive`.

**Cost.** None was measurable in 16 studies of 120 variables.

**Tests.** `test_levels_whose_effects_differ_between_sites_are_not_separated` and `test_small_effect_of_the_moments_is_no_dependence_if_an_imprecise_family_shows_none` in `tests/accuracy/test_low_power.py`.
