# A clinical generator and a fixed scorer

## Problem

The method was tuned on simulators that resemble it, and reached a high F1 there while it confirmed few edges of clinical data. F1 also hides the trade between false claims and abstentions.

## Design

`benchmarks/clinical/` has a development generator, on which the method may be tuned, and a held-out one. A model wrote the first, and the scorer, without reading the method.
Its only later change made `bmi` missing together with its inputs. Seeds from 101 are for reports.

| Decision | Alternative | Reason |
|---|---|---|
| An edge's strength is measured from a million complete rows, given the other parents and the site | Read it from the coefficients | Links, curves and generators have different scales |
| Its z-score uses the rows of the study that record both ends | All rows | A panel of 15% at half the sites gives far less evidence |
| Adjacencies are judged by the true MAG, and marks by ancestry | The true PAG | Tiers and other assumptions can give right marks that the PAG lacks |
| A clear edge counts as directed only without an arrowhead at its cause | Any arrowhead at the effect | A bidirected edge would count as a success |
| Declared pairs count in no column | Count them | The dictionary gives them for free |

The measured log odds ratios are near the coefficients of logistic nodes, such as 0.48 for 0.46 and 1.65 for 1.68. For two rare variables the measurement is noisy, so an edge near the limits can fall on either side.
No alternative was built.

## Baseline

`python -m benchmarks.clinical.evaluate DIRECTORY --sizes small --seeds 1`, with the search of 0.6.0, on 105 clear edges:

| | Adjacent | With an arrowhead | Separated | False adjacent | False unresolved | Wrong marks |
|---|---|---|---|---|---|---|
| Without tiers | 45% | 6% | 4 | 0 | 20 | 0 of 12 |
| With tiers | 66% | 56% | 3 | 0 | 17 | 0 of 113 |

Before `bmi` became 12% missing, which also drew other noise, the same seed had no separated clear edge. So one seed says little.
