# A full disk or a lost cohort kept a steward from stopping releases

**Found by** an independent test of the steward's commands, by a model, and by trying the same faults on `approve`.

**Symptom.** On a full disk, `site withdraw` exited with 2 and the next graph used the site. `approve --exclude` and `--no-evidence` failed while a cohort was lost, or if the checkpoint's disk was full
and the ledger had to be fetched. If they succeeded and the service could not run, new graphs kept using the stored answers under the earlier approval.

**Cause.** The withdrawal first wrote a new `site.json`. `approve` read every cohort to print its cost, and only the service told the coordinator.

**Fix.** If the write fails, `withdraw` creates a hard link, named after the last write of `site.json`, which needs neither a block nor an inode. The next write of `site.json` takes it over, so an approval is still one atomic change.
If even that fails, the command tells the coordinator and says to stop the service. An approval that withholds something goes ahead without its cost. If no service can send it, the command
replaces the offer by an empty one. So does a service that fails before it has sent such an approval.

**Rejected, not built.** A reserved file that is deleted to make room: whatever filled the disk takes that room too.

**Cost.** A site that restricts its approval while its service is stopped leaves new graphs until it serves again, and a search pauses if the quorum needs it.

**Not covered.** `approve` still needs room for `site.json`, and fails without a change.

**Tests.** `tests/site/test_disk_faults.py`.
