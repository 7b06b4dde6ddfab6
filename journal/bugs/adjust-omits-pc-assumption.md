# `adjust` did not state that `pc` assumes no hidden confounder

Found by a review, by a model. One sentence of assumptions served every algorithm. For `pc` it now names this one too.

**Test.** `test_only_pc_states_that_it_assumes_no_hidden_confounder`.
