# Fault campaign of 0.7.0

An independent test, by a model that wrote none of the tested code, of the site's history and of witnessed log positions.

## The question for separate machines

On one machine a killed process keeps its page cache, so no run there loses a write that lacked an fsync, and partitions are imitated inside the processes.
Do real power losses, partitions and delay during searches raise a false rollback alarm, or lose a witness's or a history's record? And are real
rollbacks still caught afterwards: of all replicas, of a majority, and of a site's directory? Six machines of two cores answer it: three replicas,
two machines with the sites, and one with the analysts.
