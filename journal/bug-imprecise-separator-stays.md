# A pair without an edge became `unresolved`: open

Found by an independent review of changed tests, by a model.

**Symptom.** Commit 33aed77 had changed the seed of `test_imprecise_separator_is_replaced_by_a_tighter_one`. With the earlier seed, 7012, a pair without an edge is now `unresolved` instead of `separated`. No claim is false.

**Cause.** Not traced. That commit bounds the bias of many shared causes. No fix was tried.

**Test.** The seed is restored as an expected failure.
