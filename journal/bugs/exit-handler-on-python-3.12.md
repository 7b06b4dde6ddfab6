# A client in an exit handler failed on Python 3.12

Found during the speed work, by a model. The test of exit handlers was skipped on that version.

**Symptom.** A request in an `atexit` handler raised "can't create new thread at interpreter shutdown", unless an idle thread of the client was left.

**Cause.** A client sends each attempt from a background thread, so that it can probe a silent replica. Python 3.12 starts no thread at its exit.

**Fix.** Without a thread, the caller runs the job itself.

**Cost.** Such a request leaves a paused replica only after its timeout.

**Test.** `test_exit_handler_of_the_program_can_send_requests`, on every version.
