# One rival order removed a fifth of the marks overnight

Found by the project's nightly benchmark. It was a regression from `claims-follow-one-order.md`, and made the nightly change of marks worse: 20% on one night, where 0.3.0 had 4%.

**Symptoms.** On night 14 of `benchmarks.continual_release --variables 40 --seeds 2001`, 21 of 106 marks vanished under a constant model.

**Cause.** One of three rivals gained two separations that night, which changed 58 of its marks. It then disputed one separation and two arrowheads, and the marks that follow from those went too.

**Fix.** A mark or a separation that the baseline published has passed the same rivals, so only most of them together overturn it. One rival still blocks a new claim, and the claim's own tests and support are decided again every night.
Replayed from the stored answers of 25 nights, night 14 changes 1.9% of the marks. The largest change is 5.8% (night 20, was 9.4%).

**Cost.** A nightly graph can keep a claim that one rival now disputes, and that a new search might withhold.

**Attempt that failed.** Keeping each rival's proposed parents as well as its order changed no night.

**Open.** Marks still change by more than 1% on 4 of those nights. `test_addition_from_the_same_model_changes_at_most_one_percent_of_marks` in `tests/accuracy/test_known_instability.py` is an expected failure.

**Later.** Baselines were removed, with this fix and its test: see `history-changes-graph.md`.
