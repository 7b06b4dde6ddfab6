# Fault campaign of 0.9.0

## Separate machines

The question, written beforehand: on one machine a killed process keeps its page cache, partitions are imitated, and 40 sites share the leader's cores. With real power losses and partitions,
40 ms and 100 Mbit/s, does the default rule for failed sites drop a live site, charge anyone twice or give a graph that differs from its reference? Does a replica serve a cached statistic
after its steward has withheld it, and does a power loss erase audit entries that are older than their window? And how long does an epoch's first search of 40 sites take, with and without three site deaths and the leader's power loss?
