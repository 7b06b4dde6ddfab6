# Release 0.12.0 at full size

## Questions for separate machines

1. How long does a first search of 500 million rows take with the final method, and is its graph right? One machine holds neither the records nor the links.
2. Do 20 downloads of its bundle succeed at 100 Mbit/s during a first search, with a replica killed halfway, and without another election or an offline record?
3. How many reads a second remain, now that each audited read waits for a sync?

The smallest cluster has 3 replicas, 8 machines for the sites and one for the analysts, each with 8 cores.
