# Open: five tests passed by one draw of the noise, and hid wrong claims

**Found by** the change to answer version 5, by a model.

**Symptom.** With other draws, also in release 0.11.0, 2% of the pairs among 24 effects of a hidden cause are `separated`, and so is a weak effect of a score on a rare outcome.
Registry 60 at low noise, a mediator that 99% of the records lack, and opposite seasons each give a false edge.

**Cause.** Not traced. Each test had one seed.

**Fix.** None. [The journal](../answer-versions.md#tests-that-rested-on-one-draw) has the rates.

**Test.** The expected failures in that table.
