# Two internal errors had the wrong outcome

Found by a review, by a model. No request is known to cause either error, so both tests inject one.

| Error | Outcome | Fix | Test |
|---|---|---|---|
| A command raises after it has changed the state | It was reported as failed, but stayed half applied | From state format 5, the replica rebuilds the state from its last snapshot and the later entries | `test_command_with_an_internal_error_has_no_effect` |
| The replica sends a task that its own release cannot decode | The worker blamed another release, which pauses a search for ever | The replica decodes the task itself, and counts a crash, so the search fails with the cause | `test_task_that_its_own_release_cannot_decode_is_a_crash` |

**Cost.** A replica keeps its last encoded snapshot in memory. Copying the state before each command instead would take time in proportion to the state, for every write.
