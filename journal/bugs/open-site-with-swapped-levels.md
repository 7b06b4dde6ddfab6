# A large site that codes a common cause differently gives false edges: open

**Found by** an independent test, by a model (the first graph of `tests/cases/plan/replaced_export_with_swapped_levels.py`).

**Symptom.** One of 5 sites, with 44% of the records, had two levels of `genotype` swapped. Four effects of its product with age then had 6 false `adjacent` edges with full support, while that export was in service.
A reversed binary variable at one of two sites gave 5, also in release 0.11.0. The edges end with the export's correction.

**Cause.** The plan chooses products, and a categorical factor's contrast, from pooled main effects. Opposite effects cancel in them, so the family lacks the product that each site has. That is inferred for the binary case.

**Options.** Products with every contrast of a factor, or a choice by the sites' own slopes, would need more terms and so more noise. Neither was tried.

**Test.** `test_site_in_service_with_swapped_levels_gives_no_false_edge`, an expected failure.
