# Shapes of dates at sites that differ

**Problem.** Release 0.10.0 learned a date's shapes over the median of the sites' ranges, from the sum of their profiles, and kept only the cosines that the records covered evenly.
No lack of fit covered what the shapes left. Four effects of one date got 6 of 6 false edges if the ranges differed, if admissions grew by 15% a year, if a wave reached each site at another date,
or if a pinned plan met later dates.

## Design

1. **Weighted least squares** (`profile_model.py`). A profile's sums are the low frequencies of counts times means, so each bin is weighted by its own error. The counts are denoised first.
   The cosines span the union of the ranges, on knots whose density follows the sites' resolution. A small site with a range of 5,000 years therefore takes a few knots, and not all.
2. **Annual harmonics.** A declared date of about two years or more always has the first. They have no noise, and hold beyond the range of a plan.
3. **Residuals** (`profile_residuals.py`). What the test's own shapes leave of each site's profile is a hidden common cause. Its covariance matrix R is averaged over the sites, net of the noise.
   With u and v the weights of the two ends' residuals given the set, 1.5 sqrt(u'Ru v'Rv) joins the lack of fit. A family is measured with its plan's shapes on the current profiles.
4. **Power.** A family test that shows nothing, and cannot exclude a notable shape that the profiles show, is untestable.

## Options

False edges among four effects, of 6, at default noise. Each row has seeds 1 to 3, except the second, which has seed 1.

| Variant | Ranges of 5 to 15 years | Growth of 15% | Local waves, 5 sites | Opposite phases | 30 sites with own periods |
|---|---|---|---|---|---|
| 0.10.0 | 6 | 6 | 6 | 6 | 6 |
| Up to 4 further shapes from single sites, and residuals after each site's own slopes | 0 | 0 | **6** | **6** | **5** |
| Shared shapes, and residuals after shared slopes | 0 | 0 | 0 | 0 | 0 |

The second row was the first guess: a family refits its conditioners at each site, so it should only need a basis that spans all sites' waves. It does not.
The noise on a spline's information is 0.1 to 0.3 of that information at a site of 150,000 records, and the damping then keeps the site's slopes at the pooled ones.
The bias stayed at 0.03 with a lack of fit of 0.001. So a site's own slopes count as residual. At very large sites, which do fit their own slopes, that is conservative.

A single site now gives the shapes only if the joint fit shows none, as with opposite phases. Without that, no test would show the date's edges.
Shapes that explain under 0.3% of every variable are dropped, because each adds noise to the others' terms.

The probe in the research notes used the raw covariance of the two ends' residual profiles, in tests given the date. That misses an end whose conditioner carries the residual, and a date that is not among the parents.

## What remains

- The pairs among the effects of site-specific shapes are `unresolved`, not `separated`.
- With 30,000 records and 21 variables, no profile shows a season of amplitude 0.5. It is then a hidden cause: 6 of 6 false edges in 5 of 5 seeds. Declared as a `date`, it gave false edges in 2 of 5.
- An effect that is steep within a mode of infants [still gives false edges](bugs/steep-effect-in-a-narrow-mode.md).
