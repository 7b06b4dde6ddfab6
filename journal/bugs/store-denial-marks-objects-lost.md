# A store that denied objects for a moment made them unreadable for an hour

**Found by** an independent test, by a model.

**Symptom.** After an empty listing during SeaweedFS's shutdown, or one 404, intact objects counted as lost until the hourly listing.

**Cause.** The index replaced itself with each listing, deleted its markers, and never asked for an object outside it.

**Fix.** An absent object only counts as damaged and keeps its marker. A read still asks the store for it, and the listing is repeated at least every 30 s while any is damaged.

**Test.** `test_objects_that_the_store_denies_for_a_while_return` in `tests/replication/test_object_store.py`.
