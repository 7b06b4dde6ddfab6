# Commands hung if their parent ignored SIGCHLD

**Found by** an independent test, by a model.

**Symptom.** `reference` of 130 variables, which takes 15 s, had not ended after 75 s, and neither had `verify` after 70 s.

**Cause.** The action is inherited. The kernel then reaps each child, `waitpid` fails, and `multiprocessing` reports the child as alive, so `ForkedMap` waited in a busy loop.

**Fix.** The entry point restores the default action.

**Test.** `test_command_that_inherits_an_ignored_child_signal_ends` in `tests/cli/test_process_environment.py`, and `tests/cases/clients/ignored_child_signal_hangs_command.py`.
