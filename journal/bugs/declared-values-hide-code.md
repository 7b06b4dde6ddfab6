# A declared value hid a code, and honest scales were refused

**Found by** an independent test of the clients and connectors, by a model.

**Symptom.** With `codes = { "" = 0 }`, -1 below two counts was accepted and gave a false `adjacent` edge. Ten honest columns within their declared bounds, such as ventilator-free days, were refused as codes.

**Cause.** Declared values were removed before the search for codes, which left counts without 0 and scores with a gap. The dictionary's bounds were not consulted.

**Fix.** A declared value between the others stays, and is only exempt from the report. Three kinds of spike are real: a tail of -1 to -3 above a negative `lower`, a spike at `upper`, and 0 on a scale
from 0 whose values are mostly in its top quarter, with a tail that thins out into the lowest. (Five distinct values there were too little evidence: an independent test passed a code with 0.05% of entry errors.) A conventional code such as -9 or 99 is still refused. Eight of the ten columns pass, and planted codes are found as before in 423 columns of NHANES and BRFSS.

**Cost.** A code of -1 passes in a variable that the dictionary declares signed, and so does 0 on such a scale.

**Still refused.** A 0 with a gap above it, as for a radiation dose or below a detection limit, has the values of a missing blood pressure. It needs `valid = [0]`.

**Tests.** The last three in `tests/ingest/test_ambiguous_exports.py`.
