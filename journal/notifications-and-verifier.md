# The webhook's queue, the detached secret and the stored verifier

Only the chosen designs were built. The alternatives were rejected by argument, not by measurement.

## Notifications

A post at the moment of each transition is lost if the leader dies just after the commit, and a slow receiver would delay the search. A replicated set of
delivered events survives a failover, but misses a pause that ends while the receiver is down. So one duty compares the state's conditions with those already queued, and commits
the new ones with a random id. Another posts the oldest, and commits its acknowledgement. A crash between the post and that commit repeats the id.
The metrics read the same conditions of sites, so the two cannot disagree.

A share of the lifetime rho alone would signal the budget's end too late or never, since part of it is kept for fits and populations. The last period of the site's calendar also counts.

## The secret

Preferring a credential whenever one is present would let a unit with another site's credential start under another secret. `detach-secret` instead records the key's
fingerprint, and only a directory with that file reads the credential.

## The verifier

A wheel that is built at the download would be of the serving release, which after an upgrade is the wrong one. The leader stores its own before it publishes: 1.5 MB, once for each
release. The files are not members of the bundle, which would repeat them in every download. Installed into an empty environment, an archived search's wheel and requirements
recomputed its 49 tests identically. The requirements have no hashes, because an installation does not record those of the archives that it came from.

Across a real upgrade, replicas of 0.10.0 served the wheel of 0.9.0 for a graph of that release. In an empty environment it derived both rounds of the plan again, and recomputed
353 tests, a fit and 28 explanations identically. The site's credential is tested through `CREDENTIALS_DIRECTORY` on a running site, and not under systemd itself.
