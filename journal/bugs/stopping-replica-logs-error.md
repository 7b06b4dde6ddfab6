# A stopping replica logged an error for a download in flight

Found by the project's own tests, now and then under load: `test_every_replica_serves_the_same_verified_bundle_after_a_change_of_leader` passed, and then failed the check that no error is logged.

**Cause.** A stop cancels the requests in flight. A streamed response is still waiting for its client after the last byte, and uvicorn logs its cancellation as an exception of the application.

**Fix.** That record is filtered. Only a stop cancels a request's task. No cost.

**Test.** `tests/coordinator/test_shutdown.py`, which holds a request open and so fails every time without the fix.
