# Derivations ignored the memory limit, and a precomputation outlived its search

Found by reading the code of the speed work, by a model.

**Symptom.** A plan round started beside searches that had reserved all memory. After a cancellation, the idle worker went on computing the search's next stage, and kept its engine.

**Cause.** Only `RunSearch` made a reservation. The preloading checked that the pool was idle before it predicted the roster, and a search could start meanwhile. Only a worker's next task ended its precomputation.

**Fix.** The leader's derivation reserves a search's memory, with an official search's priority. The preloading starts only while nothing is admitted or waiting, since the next admitted task takes over its worker.
If its search ends without a graph, the idle worker is replaced.

**Cost.** The search after a cancelled one starts with empty caches.

**Test.** `test_preloading_and_derivation_wait_for_memory_and_a_cancellation_ends_the_preloading`.
