# Searches on further machines

## The problem

The leader ran at most four exploratory searches, all on its own cores, so more machines added no capacity.

## The question for separate machines

Processes on one machine share a page cache and a loopback interface. Do four machines still give 3 times the throughput of one when every
segment crosses a real network, and is a machine that vanishes without closing its connections replaced? One machine for the replicas and
four with 4 cores each answer that.
