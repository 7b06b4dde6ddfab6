# Anyone could forge a bundle that verified

Found by independent tests of the clients and of bundles, by a model, and known in part. A relaxed test hid one form.

**Symptoms.** `verify --trusted-keys` said VERIFIED after swapped variables, a new declaration, repeated or dropped cohorts, invented sites, answers removed as "skipped",
or other settings, exclusions or baseline. With a site named as withheld, a changed mark gave 7. `verify evidence.zip` ignored the `graph.json` beside it.

**Cause.** Only answers were signed, and an answer names no variable. Every other input was taken from the bundle.

**Fix.** A site signs each cohort's variables and noise plan in its offer; no answer changes. The cluster signs the manifest, and so every byte. The stewards' lines name
the authority's public key. The authority issued a replica's certificate, and that replica endorsed one bundle key in the replicated state. Without keys the conclusion is CONSISTENT.

| Signer considered | Why not |
|---|---|
| The serving replica | Replicas would serve different bytes for one graph |
| The leader, at publication | A bundle changes with the stewards' consent, so the signature could not cover its bytes |
| The authority itself | It is not on the replicas, and an upgrade would need a step by the operator |

**Cost.** Bundle format 3, a longer line from each steward, 64 bytes for each cohort. The bundle key cannot be revoked: a removed replica, and [formerly any admin](bundle-key-in-backups.md), can sign what
is the cluster's word, though nothing of a site's. Bundles of two searches or two clusters differ even for equal graphs. Graphs of earlier releases stay unsigned, so that their release can recompute them.

**Tests.** `tests/evidence/test_forgeries.py` alters every field in turn, and repeats the search on forged inputs. `tests/coordinator/test_bundles.py` covers the running cluster.

**Two weak outcomes,** found by a review, by a model. A signed bundle that did not name a listed site gave 0, so a holder of the bundle key could drop a site silently.
It now gives 7 (`test_trusted_site_that_the_graph_does_not_name`). Cost: for 0, the list must omit sites that were revoked earlier or invited later.

A forged site key under the cluster's signature stays 7. An intact bundle from before a new secret gives `verify` the same input: a trusted cluster, and a site key in no line.
Dated lines would not help, because the holder of the bundle key chooses the time of publication.
