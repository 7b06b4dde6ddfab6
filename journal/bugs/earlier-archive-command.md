# A deletion lost evidence of which no copy existed

Found by an independent test of upgrades, by a model. The loss of later tests was a reviewer's lead, also by a model.

**Symptoms.**

- An earlier release's `cluster archive`, or a plain `DELETE`, deleted a search whose downloaded bundle had withheld answers.
- This release's command deleted a roster's last search, after which the tests that no bundle holds expired: ad-hoc tests, and those of a replaced roster.

**Cause.** Only the command checked the copy, and it took the bundle for all of a search's decided tests.

**Fix.** The leader deletes a published search only if the request has the digest of its complete bundle, which the leader builds again, and the
test count of each roster that no other published search keeps. The digest of a bundle with withheld sites differs. The command copies the other tests beside the bundle.
A lock orders deletions and ad-hoc tests, and a roster without a search decides no new test, so no test is confirmed between the copy and the expiry.

| Option | Verdict |
|---|---|
| A version header | It shows the caller's release, not its copy |
| The SHA-256 of `evidence.zip` | It changes with zlib's version, and when a site adds its cohort's signature. An earlier complete copy would be refused |
| Never expire a roster with an ad-hoc test | It keeps all of the roster's answers for ever |

**Cost.** A program that deletes a published search must send the proof, and the `cluster archive` of 0.4.0 and earlier gets a 400 after its download.
Each deletion builds the bundle once more. A search also stays while a site conceals tests of one of its replaced rosters.

**Tests.** `test_archive_of_an_earlier_release_cannot_delete_withheld_answers`, `test_deletion_needs_the_digest_of_the_complete_bundle` and
`test_archive_keeps_the_tests_that_were_decided_after_the_publication`.
