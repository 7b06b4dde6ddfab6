# The first read of a graph after a restore waited for a worker's start

Found by the [fault campaign](../fault-campaign-of-0.10.0.md), seeds 1133 and 1170, by a model.

**Symptom.** On busy cores, reads of the latest graph took 6 to over 10 s.

**Cause.** After a restore every site counts as withholding its evidence until it confirms. Concealing the graph started a worker, which imports the engine and loads its kernels first.

**Fix.** A graph of up to 12 MiB, which covers 300 variables, is concealed in a thread.

**Cost.** Decoding 9.5 MB holds the interpreter lock for 0.06 s, once for each graph and set of withheld sites. A larger graph still waits for a worker.

**Test.** `test_concealed_graph_needs_no_worker_and_equals_that_of_a_worker`.
