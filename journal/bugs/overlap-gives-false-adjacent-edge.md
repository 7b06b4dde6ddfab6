# An `adjacent` edge that a consistent graph lacks

Known, from the comparison with exact IOD on seed 400,291.

**Cause.** `find_obstacles` treated a pair that is never observed as a possible parent of an end only. Such a pair can also make a spouse an ancestor of the other end,
or be a parent of a collider that the separator needs. A hand-made case of the second kind published an edge that the true graph lacks.

**Fix.** Possible ancestry includes those pairs, and a needed collider's unobserved partners are obstacles. More edges are `unresolved` where pairs are never observed; the share was not measured.

**Tests.** `test_overlap_gives_no_adjacent_edge_that_a_consistent_graph_lacks`, `test_edge_whose_separator_needs_an_unobserved_parent_of_a_spouse_is_unresolved`.
