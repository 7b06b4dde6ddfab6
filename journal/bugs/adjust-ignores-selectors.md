# `adjust` identified an effect that the outcome's subgroup biases

Found by an independent test of the clients, by a model.

**Symptom.** A treatment and severity both decide who enters intensive care, and the days there have `applies_if icu=1`. An effect of -0.3 was "identified without adjustment" as +0.29 (0.25 to 0.32).

**Cause.** An estimate conditions on the selectors of its variables, and the criterion did not know that.

**Fix.** A set must be valid with and without those selectors. A covariate whose selector is forbidden is forbidden too. If the outcome's selector may be a mediator, or is not in the graph,
the effect is not identified, unless the exposure has that selector too. A variable counts as no cause of its own selector. **Cost:** fewer effects are identified, also on an outcome that every site fills with zeros.

**Failed attempt.** The first version permitted a covariate whose selector `--variables` had left out. An independent test, by a model, got 0.50 for a total effect of 2.0.
The second also forbade one that shares the selector of the exposure, and so lost right answers.

**Tests.** The last three of `tests/effects/test_adjustment.py`.
