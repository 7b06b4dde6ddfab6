# A registry without difficult traits lost a sixth of its marks

Found by the floor of the independent registry, which a model wrote. Its control stated 398 marks for a limit of 420, and its studies had 152 false `unresolved` pairs for a limit of 150.

**Cause of the marks.** Without the withdrawals the control had 429 marks, and without the rivals' objections 419. Both were right to doubt: the order was wrong around `bmi`, and the true order gave 470.
In all four controls examined, the true order was cheaper than the selected one if weak edges count. But that cost had only one local search, and the two orders were several moves apart.

**Fix.** If weak edges remain, `refine_order` repeats the perturbations with that cost. It takes a cheaper component only if that has no more edges.

**Two rules also withheld too much.**

- A threshold flag's edge was withdrawn if the separation of its input had a bound over a quarter of the effect. An effect of the input would leave the share $\sqrt{1 - r^2}$, where $r$ is its correlation with the flag.
  If the bound excludes that, the flag kept its edge and its facts. **That is undone:** an independent test, by a model, gave the input an effect that starts near the threshold,
  and 47 of 80 flags without an effect became `adjacent`, against 1 in 0.5.0. The figures below include it. Two seeds of its test are expected failures, and
  `test_flag_does_not_replace_an_input_whose_effect_starts_near_its_threshold` has that case.
- Two binary variables were `unresolved` if the bias bound exceeded a log odds ratio of 0.15. For a subgroup's variable, much of that bound allows for selection, although a declared subgroup hides no value.
  That part no longer counts if the set has every common neighbour, and the estimate is 3 standard errors under the limit.

| Sums | False `adjacent` | False separations | Wrong marks | Right marks | False `unresolved` |
|---|---|---|---|---|---|
| 4 tuning controls: before, after | 1, 0 | 4, 2 | 0, 0 | 1,660, 1,830 | 29, 13 |
| 10 tuning registries: before, after | 0, 0 | 34, 34 | 0, 0 | 1,127, 1,156 | 1,399, 1,354 |
| 5 unused registries (from 35000): 0.5.0, ef7db55 | 0, 0 | 16, 16 | 2, 0 | 503, 523 | 654, 632 |

The unused control has 467 marks with both. Every limit of the floor holds on those seeds, and on seeds 1 to 5, which are tuning seeds: 149.4 false unresolved pairs, and 469 marks in the control.

**Cost.** Up to 24 more local searches. In small studies a better optimum can be one that a cancellation makes sparser: without the two conditions, 1,200 unused studies had 277 false separations for 271, and 75 wrong marks for 73.
Requiring a weak edge removed 3 of those separations and both marks.
An independent test, by a model, added a weak hidden cause: 242 studies had 88 wrong marks for 80, with 8 studies worse and 5 better.

**Failed attempts.**

| Change | Result |
|---|---|
| The last search also starts from each rival | It repaired 1 of 4 controls, and gave a registry 3 wrong marks |
| Perturbations may add edges | Two registries gained about 20 false unresolved pairs each. Their cheapest orders are 20 to 40 penalties below the true one, by the bias of linear fits |
| The flag's input also stays `separated` | 6 more false separations in 500 small studies, mostly where both act |
| The subgroup's exemption without its two conditions | About 6 more false separations in 400 small studies |
| A precise separation is exempt from a remainder given the parents | No pair changed |

**Open.** Most false unresolved pairs have a significant remainder or a wide bias bound, as true edges do, or lie beside a derived variable.

**Tests.** `test_weak_edges_decide_between_orders_that_are_several_moves_apart`, `test_weak_effect_of_a_threshold_flag_is_adjacent_if_its_input_cannot_explain_it` and `test_subgroup_condition_is_separated_by_its_only_common_cause`.
