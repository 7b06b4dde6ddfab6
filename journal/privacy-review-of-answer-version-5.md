# Privacy review of answer version 5

A model that wrote none of the changes reviewed [answer version 5](answer-versions.md), [the floor for masks](mask-floor.md), and the fixes for [lost charges](bugs/lost-charges-give-new-noise.md) and for [a restriction after a retraction](bugs/retraction-blocks-withholding.md).

**Verdict.** The budget's argument holds, and no output was found that depends on records without noise and a charge. The floor's argument has one gap, in the marginals. An upgrade could strand a site, which is fixed. No change should be undone.

## The budget

| Change | Why it costs what it states |
|---|---|
| The tied count | It is the sum of each bucket's excess over a cap. The hash is fixed and the cap follows from noisy counts, so a record moves it by at most 1. The shares are 0.3, 0.1 and 0.7 (1 - 0.1 / 0.7), which sum to 1 |
| `has_few_values`, the occupied cells, and the suppression of an unresolved variable | They read only noisy counts |
| Groups, weights and selectors of masks, and the bound on equal owners | They read only the dictionary and noisy sums |
| The pair gate before the floor's noise | It reads a matrix that is already private, and releases no sum |
| A follow-up time outside its subgroups | Each output record depends on one input record |

I replayed the four summaries on 734 random pairs of cohorts that differ by one record, with the same noisy outputs at each stage. They had 300 to 30,000 records, four prices, shared masks, subgroups, follow-up times, and constant, tied, subnormal or huge values.
In 591 of them a variable got the tied count. No stage exceeded its stated sensitivity, no pass raised an error, and every answer passed the coordinator's check. This test used the library, and covered neither family queries nor the new delay.

## The floor

| Claim | Result |
|---|---|
| A set of equal masks lies in one group, whose weights sum to at most L, so a cell of two has at most the share | Holds on reading. Intervals with a common point contain the largest lower end, and a mask takes the size of its largest group |
| More noise never lowers the protection | Holds for masks, selectors, owners and few values. It does not hold for copies of a variable, which are still found only by a significant product |
| The profiles' unit covers a move between any two bins | Holds on reading |
| A family's two changes of one sum add as (u + v)² | The added product is right in form. I did not derive the bounds on u and v, which `docs/privacy.md` states as tested and not proved |
| Each round keeps its share | **Fails for the marginals.** [Two nested subgroups](bugs/marginals-repeat-a-subgroup-count.md) of 30 variables get 11 times that round's share, which is the whole export's. The limit on the histograms' rho keeps that deviation at 10.6 or more from that round alone, but leaves little or nothing for the others. By calculation, two sets of 30 near copies get 9.5 in `fedcausal run`. `docs/privacy.md` did not list the exception, and now does |

A cohort whose marginals are of version 4 has no `has_few_values`, so its new family answers miss those cells too. That is now listed as well.

## One id for two versions

The ledger's commitment admits one body for each cohort and query. So one query gets two draws only if the ledger loses its charge.

| Case | Result | Evidence |
|---|---|---|
| Summaries that version 4 computed but never paid for | Computed again. They never left the site | Reading, and a test |
| An old site directory | The ledger is caught up before the store is read, so no paid body is overwritten | Reading |
| A paid answer of version 4 at the coordinator | Each missing array defaults to the noise that the answer had | Reading |
| Upgrade from 0.10.0 or 0.11.0, then a lost site directory | **[The site left every search](bugs/lost-answers-of-version-4-strand-a-site.md)** if it still owed a round. Fixed | Real processes |
| The same from 0.11.0 with the fix, a population and a further study, and the leader killed during each fit | Equal adjacent edges and noisy counts, and no charge for the searches. The site answered all three fits, each charged once | Real processes |
| A cluster restore and a lost ledger, with a population and a further study | All three cohorts kept their ids, prices and noisy counts | Real processes |
| A restore and a lost ledger across the upgrade | The lost answers are deducted and charged again, so the budget holds. A stage whose sums or scale changed gets a second draw, which the epoch's floor does not count | Reading |
| The site and the coordinator both lack an answer of version 4, but the ledger has its charge | The site refuses the cohort until a changed export, and `site status` does not say so | Reading |
| New budget options between `confirm-spending` and the next search | The export looks unreleased, so it gets a new price and new noise, and is charged. A charged population prevents that | Reading; the exception on real processes |

After a retraction, `site approve` excluded a variable and a population, raised the minimum, and withheld the evidence of both studies. It refused to add a variable.

All 24 cases of the group `privacy`, and their 24 controls, exited with 0 before the fix above. `joint_missing_values_break_noise_floor.py` still prints deviations of about 6, because it does not read `mask_noise_ratios`. Its estimates had root mean square errors of 26 to 44.

## The seeded tests

The first commits gave other seeds to tests that the new noise failed. Five of those had shown a wrong claim, and their author has since made them [expected failures](answer-versions.md#tests-that-rested-on-one-draw). The tests of effects now check several seeds, and still check the coverage.

One change still hid a missed limit. The test of a rising baseline moved from 4 to 24 sites with the same limit on the margin, which its seed misses at 4 sites: 0.159 against 0.15. That is a loss of precision, and its interval covers.
`test_rising_baseline_keeps_its_margin_at_4_sites` now applies that limit to the median of five seeds.
