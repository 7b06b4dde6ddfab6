# The fault campaign before release 0.6.0

39 runs of c1c6399 in 14 profiles, with seeds from 62001 and from 62101, had no violation. `upgrade` started from 7fe1edd. The machine had 32 cores, and a load of up to 155.
The campaign was interrupted once to free processors, and the runs then in progress were discarded. Among them was the only one of `lost_additions`.

An independent check of clients' records, by a model, ran on f25d1cc, which has the same source: 56 faults, 85 graphs and 105,705 reads of tests had no violation.
Two rolling upgrades under faults showed only the documented limits of earlier rosters.

Of 175 [reproduction scripts](ported-cases.md), 171 held on c1c6399. Two stopped in their harness, at a port collision and in `faketime`, and held on c9b0330.
The cancellation and the exclusive or still fail. The registry's floor held on its five tuning seeds, with 149.4 false unresolved pairs for a limit of 150.
