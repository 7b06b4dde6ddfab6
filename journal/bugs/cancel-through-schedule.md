# Any analyst could cancel another's scheduled search

**Found by** two independent tests, each by a model.

**Symptom.** Bob replaced Alice's schedule, and could then cancel its running search, while Alice could not.

**Cause.** The owner was read from the schedule's current state.

**Fix.** The search records who had set the schedule when it was submitted. A schedule also cancels its paused predecessor only if both have one owner.

**Cost.** Only an admin can cancel a scheduled search that was submitted before the upgrade.

**Test.** `test_replacing_a_schedule_gives_no_right_to_cancel_its_search`.
