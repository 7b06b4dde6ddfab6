# A new leader once took 5 s longer for a plan

Found by [a run at full size](../full-size.md), by a model.

**Attempt.** The faulted run of [release 0.11.0](../full-size-of-0.11.0.md) stopped the leader during a derivation. Its plans took 9.0 and 3.4 s, against 6.1 to 9.5 and 4.1 to 4.8 s without faults, so it did not recur.

**A likely cause, from the code.** If a site dies shortly before the leader, the log still has it as online. The new leader then waits up to 7 s for that site before it uses the plan that it has derived as a follower.
That wait is intended, since the site may only be looking for the new leader. This is not confirmed. Nothing was changed.
