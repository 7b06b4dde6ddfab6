# A population paid twice for the same records

**Found by** an independent test, by a model (`population_is_charged_twice.py`).

**Symptom.** After a change of budget, a population's rho went from 0.03 to 0.06, with new noise.

**Cause.** Its cohort ids follow from the export's, which followed the new price while only populations had been searched. A population that was approved again also got the new default price.

**Fix.** Such an export keeps its reservation if the new options permit it. Otherwise its populations keep the id that it had when the first was charged. A population that is approved again keeps the price that it has paid.

**Cost.** If the export's price must fall, its populations pay again for the additions.

**Test.** `tests/site/lifecycle/test_steward_model.py`.
