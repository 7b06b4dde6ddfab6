# Release 0.11.0 at full size and at its limits

## Questions for a cluster

One machine cannot hold 500 million rows, give each replica 8 cores of its own, or separate the links.

1. Before the speed work: where does the time go with default settings, and which edges are false at 500 million rows? 12 machines.
2. After it: what did each phase gain, old and new alternately, on a new seed, cold, warm and with faults? Do 20 simultaneous downloads succeed at 100 Mbit/s? The same 12 machines.
3. How long do 200 sites with 1,000 variables take, and is a search of 500 sites published without an election?
