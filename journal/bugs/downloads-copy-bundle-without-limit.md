# Each download held its own copy of the bundle

Found by an independent test, by a model (`downloads_copy_bundle_without_limit.py`), and by a run at full size.

**Symptom.** 60 clients that stopped reading held 552 MB of deleted files beside the log, for good. At full size, one client's repeated requests filled the 8 GB disks of all three replicas.
A follower also logged a traceback when its leader failed during a download.

**Cause.** Each request wrote a temporary file, and only the number of concurrent writers had a limit. No timeout covered an unfinished response. An error after a response's start reached uvicorn's log as an exception of the application.

**Fix.** [Downloads share at most three files](../shared-downloads.md), whose writes stop at the log's reserve. `TCP_USER_TIMEOUT` closes a connection that accepts nothing for 60 s. An expected error during a response is logged as one line.

**Cost.** A fourth bundle waits for one of the three. A replica with under 1 GiB free (a tenth of a smaller volume) serves bundles [only to admins](archive-needs-space-and-slot.md).

**Test.** `tests/coordinator/test_shared_bundles.py`.
