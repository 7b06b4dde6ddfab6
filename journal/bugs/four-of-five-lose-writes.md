# Four of five replicas resumed with two old disks, and lost confirmed writes

A known bug, with a weakened test. Recorded in [boot-gate.md](../boot-gate.md) when the rule was added; reproduced on real processes by an
independent test of the core, by a model.

**Symptom.** Three replicas confirm a write. Two of them return with old disks and the third is unreachable. After 10 s the four resumed without the
write, and reported no fault, also after the third returned.

**Cause.** `is_quorum` accepted four non-voters once the fifth had been silent for 10 s. Those four see exactly what they would see if the write had
never existed, so no rule can resume safely. The simulator and the model had been restricted to one old disk wherever that rule applied.

**Fix.** The rule is deleted. A quorum is a majority of voters, or every member, as in 0.1.0. The operator can still resume four replicas with
`cluster remove-replica --force`, which the log records.

**Cost.** If restarts leave five replicas without three voters, as after a power cut, writes pause until all five run or the operator removes the
missing ones. Before, they resumed after 10 s.

**Tests.** `test_restarted_replicas_wait_for_the_others_and_lose_nothing` with two old disks, and
`test_four_of_five_pause_after_a_full_restart_until_the_fifth_returns` on real replicas. Every random schedule and the model again allow two old
disks of five.
