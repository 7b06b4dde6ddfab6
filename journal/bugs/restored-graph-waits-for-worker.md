# The first read of a graph after a restore waited for a worker's start

Found by the [fault campaign](../fault-campaign-of-0.10.0.md), seeds 1133 and 1170, by a model.

**Symptom.** On busy cores, reads of the latest graph took 6 to over 10 s.

**Cause.** After a restore every site counts as withholding its evidence until it confirms. Concealing the graph started a worker, which imports the engine and loads its kernels first.

**Fix.** A graph is concealed in a thread. At first that covered only 12 MiB, or 300 variables, because decoding holds the interpreter lock. Now the findings are decoded and encoded 256 at a time, and no size needs a worker.

**Cost.** A graph of 1,000 variables and 91 MiB takes 1.3 to 1.5 s, once for each set of withheld sites. It holds the interpreter lock for at most 0.19 s, against 0.66 s in one piece (two runs each, on a busy machine).

**Test.** `test_concealed_graph_needs_no_worker_and_equals_that_of_a_worker`.
