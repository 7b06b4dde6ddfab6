# One empty mapping file ended the need for mapping files

**Found by** an independent test of the clients, by a model.

**Symptom.** A later addition was frozen without its conversion of units.

**Cause.** Only the newest cohort was asked for its mapping file.

**Fix.** Any cohort of the snapshot with a mapping file makes one necessary. A refresh with an empty file still ends the need.

**Test.** `tests/site/test_steward_decisions.py`.
