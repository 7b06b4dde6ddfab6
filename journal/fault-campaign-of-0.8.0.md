# Fault campaign of 0.8.0

## Separate machines

The question, written beforehand: on one machine a killed process keeps its page cache, and partitions and slow links are imitated. Do real power losses during a plan's
rounds, its derivation and a fit's rounds, a change of quarter under a partition, or a site at 1 Mbit/s charge anyone twice, charge another site, or give a graph that differs
from its reference? And does a power loss still erase a witness's record, or raise a false rollback alarm?
