# Membership changes that left no quorum, or shrank the cluster, were accepted

Found by an independent test of the operator's tools, by a model. Late duplicates of membership changes were an untried lead.

| Symptom | Cause | Fix |
|---|---|---|
| A second `replace-replica` during the first new replica's download stopped writes, for good after one restart | The check counted a member that was still empty as an intact disk | A current member counts only if it votes. Only the replica being added may be a non-voter |
| `replace-replica OLD NEW` with a current member as NEW removed OLD and added nothing | The two halves were skipped separately, to make a repetition safe | A replacement is skipped as a whole, or applied as a whole |
| A late copy of `replace-replica OLD A`, after `replace-replica OLD B`, added a fourth member | The same | The same |

Other late copies change nothing: ids are never reused, so a repeated removal finds its member gone, and a repeated addition finds it present or retired.

**Cost.** A second change waits until the first new replica has caught up. After a forced removal, use `add-replica`, not `replace-replica`.

**Tests.** `test_no_change_may_depend_on_a_member_that_is_catching_up` and `test_replacement_needs_a_new_replica_and_a_current_member`.
