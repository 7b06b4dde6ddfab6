# The OMOP walkthrough test failed with about 1 noise draw in 75

Found by a model, which repeated the test's fit offline with 300 noise seeds.

**Symptom.** The test requires a hazard ratio within 0.1 of 0.5. The estimates have a standard deviation of 0.032 and heavy tails, and 4 of 300 were 0.60 to 0.71. The intervals of 3 of those contain 0.5.

**Cause.** The sites enrolled with random secrets, so each run had new noise.

**Fix.** The test enrols them with seeded secrets. Its limits are unchanged, and two runs give the same `graph.json`.

**Test.** `tests/docs/test_omop_walkthrough.py`.
