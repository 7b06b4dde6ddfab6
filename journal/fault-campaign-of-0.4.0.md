# The fault campaign before release 0.4.0

It is much smaller than [the last one](fault-campaign-of-0.3.0.md), and did not use separate machines. Up to three runs at a time shared 6 cores
with other fault tests, on a machine whose load average was about twice its core count. `upgrade` started from 226c72b.

| Profile | Seeds at 5190cba | Seeds at 6db2713 |
|---|---|---|
| `restore` | 40000, 40007, 40018 | 40025 |
| `disk_wipes` | 40001, 40008 | |
| `upgrade` | 40002, 40009 | 40022 |
| `mixed` | 40003, **40012** | 40027, 40029 |
| `impaired` | 40004, 40011 | 40020, 40028 |
| `combined` | 40005, 40010, 40016, 40017, 40023 | 40026 |
| `nightly` | 40006, 40015 | |
| `clock_jumps` | 40013 | |
| `slow_parts` | **40014** | 40030 |

These 28 runs had 1,113 faults and 338 graphs. **P1 to P4 and P6 to P10 held in all. Seed 40012 broke a rule of P5, and seed 40014 the rule that
`cluster status` names a slow part.** None of 9,202 listed pairs was a false `adjacent` edge. Running replicas served 31,813 reads of the latest graph, and failed none.
In 10 trials with one slow part, writes stopped for at most 1.2 s. Too few runs to say that P9 fails less often than before (2 of 200).

Two more runs at 67ea98a, `restore` 40032 and `combined` 40034, had no violation. The figures above leave them out.

## Findings

| Finding | Outcome |
|---|---|
| `restore` 40000 and 40007: tests and graphs differed between reads (P1, P2) | The checker's rule was outdated: a restored cluster now [conceals sites until they connect](bugs/withheld-statistics-leak.md). A read may now differ only after a restore, only for pairs of a site without a confirmed offer, and only by the concealed form of the complete read. Five planted violations test this. Both histories pass the new rule, and count so above |
| `mixed` 40012: a site exited by itself (P5) | Not fully traced. Its disk was full when it committed a charge, so it had to stop, and its requests ended 1.4 s before the disk was freed. The exit was seen 5.5 s after that, and the rule allows 5 s. Its next start took 8 s, which suggests the load. It then caught up and answered. The limit stays |
| `slow_parts` 40014: no status report named a link capped at 1 Mbit/s | Not fully traced. A report took 7 to 10 s, so only one began during the 16 s of the fault. It ended after the cap did, and its last download may have been uncapped. The report before it, begun 1.4 s before the cap, named the link. The probe's logic is that of 0.3.0, which had a similar miss |
| A first start of `restore` 40000 had no graph within 90 s, and one run of `tests/checker` timed out | Both compiled kernels into an empty cache on overloaded cores. Neither counts above. Warm the cache before a campaign |

## An outside harness

At 5190cba, 12 of its 13 scripts on restores, archives, checkpoints, disk losses, slow disks and links, clock jumps and workers passed; those that restore were
given the new step `cluster reinstate`. The other required a search to fail after 10 killed workers, which now [pauses it](bugs/searches-never-resume.md).
Its replacement passed. It requires the search to resume and equal the reference, and to fail after repeated segmentation faults.
