# An effect of a derived variable was `adjacent` to its main input

**Found by** tracing the 12 false edges of about 180 searches of development studies from seed 1801, by a model. Six joined an effect of the body mass index to weight, or a neighbour of creatinine to eGFR.

| Cause | Fix |
|---|---|
| The index was refuted as a rival of weight by a test whose set the search had selected because it separates. Given the parents, that test was undefined | Only a test given the parents refutes any rival |
| Weight passed the challenge with the index at 2.8 and 3.4 deviations, because every sampled graph had its edge. Those graphs choose between the two by the same noise | That challenge needs 4 deviations |
| The rival's own bound just excluded the effect, with a wrong member in its set | Between a derived variable and its inputs, that bound gets the [factor for a wrong set](../false-separations.md#the-bound) |

**Result.** One of the six remains, at 200 small sites. In 80 unused studies of a score with four effects, the false edges of its main input fell from 3 to 0, and all false edges from 6 of 1,488 to 2 of 1,484.
With the noise of answer version 5, the main input again has none, and the other inputs have 4 of 1,483. The factor first covered only the main input, and one such draw showed that the others need it too.
Another 152 searches with 40 variables had no false edge of this kind before or after.

**Cost.** 0.1 to 0.5 points of the clear edges, and 1.2 points in one study of 300 variables with tiers.

| Failed attempt | False edges removed | Clear edges lost |
|---|---|---|
| Never refute the main input of a derived end, in place of the third fix | 1 instead of 2 | 0.8 to 1.1 points at 120 and 300 variables |
| An omitted cause need only precede the later end | None | None |
| It may also follow both ends, if its own test has a bound above 0.15 | None | 0.2 to 0.7 points |

**Open.** If another input's direct effect cancels its path through the derived variable, the records fit the graph with the main input alone, which has one edge fewer.
A lesser input of a score can still get its weak edge. The other six false edges have a common cause or a mediator that is rare, or that the order puts last.

**Tests.** `test_effect_of_egfr_and_age_is_not_adjacent_to_creatinine`, `test_weak_effect_of_a_score_gives_its_main_input_no_edge` and the last two of `tests/accuracy/test_derived_rivals.py`.

**Expected failure.** `test_weak_effect_of_a_score_gives_its_lesser_inputs_no_edge` in `tests/accuracy/test_open_false_edges.py`. Of 98 studies, 3 had such an edge, and 4 of 32 further draws of those three. In one of the 4, the main input had a false edge too.
