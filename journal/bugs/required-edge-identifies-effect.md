# `adjust` called a confounded effect identified

Found by an independent test of the statistics, by a model.

**Symptom.** With a required edge and a hidden confounder, `adjust` gave "identified without adjustment", 1.88 for a true 0.74.

**Cause.** An edge counted as visible if any variable that enters the exposure was separated from the outcome. That separation had no
power: its variable barely affects the exposure. Rule R1 checks for that, but knowledge gives the tail without R1.

**Fix.** Unless R1 gave the tail from that variable, the separation must hold the exposure, and its bound must be under the product of the
two edges' effects, which is what confounding would leave. `no_effect` now states the bounds of the separations that it rests on, and no longer says "zero".

**Cost.** Fewer effects are identified, also where a `--no-evidence` site conceals the bounds.

**Test.** `test_required_edge_is_unconfounded_only_by_a_separation_with_power` in `tests/effects/test_adjustment.py`.
