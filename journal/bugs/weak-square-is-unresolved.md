# A weak U-shape was unresolved

**Found by** an independent test, by a model.

**Symptom.** With y = 0.15 x² and a unit error, the pair was `unresolved` at equal sites, although the moment test has 95 standard errors.

**Cause.** The order sees a quadratic only from a correlation of 0.2, so it could put x last. The family of x has no polynomials of x, showed nothing, and overruled the moments.

**Fix.** The moment test decides if its effect is in a polynomial of the later variable, and exceeds by 0.05 what the square or product of that variable's two strongest correlates could give it.
A first version allowed a polynomial of both ends and omitted the square. That gave two effects of skewed costs a false edge.

**Cost.** None measured. Beside a strong correlate the pair stays `unresolved`.

**Test.** `tests/accuracy/test_weak_curves.py`.
