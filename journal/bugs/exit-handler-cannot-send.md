# A program's exit handler could send no request

Found by an independent test, by a model (`exit_handler_cannot_send.py`), before a release.

**Symptom.** A program ran `import fedcausal`, registered an `atexit` handler that cancels its search, and created a client. The cancellation failed after 30 s with "the attempt was aborted". With 0.10.0 it succeeds.

**Cause.** The transport's own handler [ends all requests](unexplained-crash-and-hang.md) and refuses new ones. Handlers run in reverse order, and the client is imported on first use, so the program's handler ran later.

**Fix.** The remaining handlers, and the background calls that they start, may send requests. A context variable marks them.

**Cost.** None. Other threads are still refused, so a handler cannot wait for the request of one.

**Test.** `tests/transport/test_connection.py::test_exit_handler_of_the_program_can_send_requests`.
