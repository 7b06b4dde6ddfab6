# One study's refusal kept a restriction from the others

**Found by** an independent test, by a model (`removed_study_blocks_restriction.py`).

**Symptom.** With replicas of 0.10.0 and the site removed from one study, a higher minimum never reached the studies after it. The command exited with 4.

**Cause.** Those replicas name no memberships, and the delivery stopped at the first error.

**Fix.** The refusal is raised after the other studies have the restriction.

**Cost.** The command still exits with 4 until the replicas are upgraded, because they would trust the stored offer after `study add`.

**Test.** `tests/site/test_retractions.py`.
