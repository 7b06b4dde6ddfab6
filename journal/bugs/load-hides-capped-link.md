# On busy cores, no status named a replica at 1 Mbit/s

Found by the [fault campaign](../fault-campaign-of-0.10.0.md), seed 1016, by a model. The failing run was not reproduced, so the cause is from the code.

**Cause.** A link was named after three successive rounds of samples in each of which another link was twice as fast. One delayed sample of a healthy link, or one busy moment of the slow replica, reset the count.
`cluster status` also compared a slow download with single downloads of the others, which load lengthens.

**Fix.** Load can only lengthen a sample, so each link counts with the fastest of its last three. A sample of a busy peer is skipped. `cluster status` repeats a download of over 0.25 s, and uses the faster.

**Cost.** Up to 250 kB more from each replica for a status.

**Test.** `test_capped_link_is_named_although_load_lengthens_other_samples`. Seed 1016 passes on busy cores.
