# The report forked a process that had threads

A known bug, noted in [search-time.md](../search-time.md) when the fork was added. It was not seen to hang.

**Cause.** A child inherits each lock in the state that another thread left it in. One that then waited for such a lock delayed the report by 120 s.

**Fix.** The report's blocks are computed in the calling process, and `runtime/forking.py` is deleted. The only fork that remains is in
`simulation/warm_up.py`, in a new process that exists for that purpose.

**Cost.** By the measurement that introduced the fork, a large report takes about 14 s instead of 5 s. Its bytes are the same.

**Test.** `test_no_module_forks_a_process_that_may_have_threads`.
