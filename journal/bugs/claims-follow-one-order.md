# Another draw of the noise reversed claims with full support

Found by an independent test of a registry, by a model, and known in part.

**Symptoms.** Eight registries had 22 reversals between two draws, such as `age o-> creatinine` and `creatinine --> age`.

**Cause.** The four starts of the order search end within a few edges' cost of one another. The noise selects one, and all replicates start from it.

**Fix.** The other starts are drafted as rivals. A mark whose opposite a rival has is withheld, and so is a status that a rival contradicts. The same studies now have no reversal, and six unused ones have one.
A withdrawn pair has the grade `possible`, whatever its support.

**Cost.** Up to three more drafts, and about a tenth of the marks on registries.

**Attempts that failed.** Eight starts lost more marks and removed no error. Giving rivals the original's separations brought back 3 reversals. No threshold on a rival's cost
separates the useful ones. New rivals every night changed up to 24% of the marks overnight, so a baseline now keeps their orders.
`rival-removes-nightly-marks.md` has the rest of that cost. Letting rivals withdraw strong edges left 10 of a dense graph's 83 edges unresolved.

**Open at 0.4.0.** `local-optimum-gives-wrong-marks.md`, `overlap-gives-false-adjacent-edge.md` and `true-edges-graded-doubtful.md` have the later fixes. Each had an expected failure in `tests/accuracy/test_known_errors.py` or `tests/discovery/test_imperfect_tests.py`.
- Another noise draw can reverse a claim: `test_another_noise_draw_reverses_no_claim` in `tests/accuracy/test_known_instability.py` shows it. Among five draws, 5 of about 60 random networks of 15 variables and 75,000 rows had a reversal.
- A near cancellation on three variables has the distribution of a collider, so no method can tell them apart.
- Two graphs can fit equally, and no rival disputes the published one.
- The false edge under overlap was not attempted. Support is still not a probability.
- The reversals' two traced causes, the choice of the site to leave out and a chance cancellation in a regression, are narrowed by the new checks, but their seeds were not rerun.
- The report of a cleared pair flag did not reproduce: the restored tests in `tests/independence/test_pair_flags.py` pass, because the first set of a pair is its parents. No code clears the flag.

**Tests.** `tests/discovery/test_rivals.py`.

**Open with the family method.** The earlier seeds of the reversals pass, but other networks still have reversals. One of them is an expected failure of `test_another_noise_draw_reverses_no_claim`.
