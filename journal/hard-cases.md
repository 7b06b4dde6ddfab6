# Hard cases of the family method

The [prototype](family-method.md) confirmed far more edges than release 0.7.0, but 63 tests of `tests/accuracy/` newly failed on it, 32 of them with a false claim.
This entry records the causes, the mechanisms that removed those claims, and the options that failed.

## The common cause of most failures

A family test is right if its set holds the pair's common causes, and the sets come from the order. The order comes from the moments. Where the moments adjust for a cause only in part,
its effects form a clique, and a sparser graph puts the cause after them. No family then tests two effects given their cause. So most fixes correct the input of the order, and no claim rests on them.

| Class | Mechanism | Code |
|---|---|---|
| A cause that is missing by its own value, clipped, or has another variance in a subgroup | All its correlations are wrong by one factor. Each edge of the clique vanishes at some variance of the cause, and the median of those is used if it removes at least half of the edges | `order/hubs.py`, `correct_variances` |
| Two causes with a strong interaction | Two independent variables precede their common effects, if those share one further factor. A tie with the sampled graph is `unresolved` | `list_joint_causes`, `checks/nonadditive.py` |
| An incomplete mediator in a chain | A covered edge is reversed, so that a family can test the ends given the mediator | `advance_mediators` |
| An interaction at a treatment, and moment challenges that omit a product | Products and contrasts that families have measured widen the moment tests that omit them, and propose challenges | `skeleton/omitted_terms.py` |
| A rare event or a count of many shared causes | Only a response gets its link. So a binary or person-time variable that comes first is also tested as the response | `skeleton/reversals.py` |
| Many levels, detection limits, sparse conditioners | An irregular ordinal gets level contrasts. Clipped tails, merged levels and the damping of noisy terms enter the lack of fit | `family/lack_of_fit.py`, `family/damping.py` |
| Undeclared copies | A response that its set nearly fixes is untestable | `family/statistic.py` |
| Derived variables | The derived variable has the edge if its inputs' bounds given it are under 8% of its effect, or 25% for a flag. Otherwise the block's pairs are `unresolved` | `check_block_rivals` |
| Events and counts with a follow-up time | A Poisson family with person-time and a measured overdispersion. A raw event is never a regressor of a child without follow-up, because it also measures the length of follow-up | `tests/accuracy/test_person_time.py` |

No check of 0.7.0 had to be kept.

## Results

The table has 150 generators of `tests/accuracy/` on seeds 501 to 503, which no tuning used. The generators themselves were used for tuning, and random networks are left out.
Each cell has the count for release 0.7.0, and then for this method.

| Class | Studies | False `adjacent` | False `separated` | Wrong marks | `unresolved` |
|---|---|---|---|---|---|
| Selectively missing causes | 45 | 5, 0 | 1, 0 | 1, 0 | 1,372, 31 |
| Interactions | 39 | 19, 1 | 4, 0 | 9, 0 | 558, 474 |
| Shared risk scores | 27 | 0, 0 | 0, 0 | 0, 0 | 434, 125 |
| Many levels and detection limits | 18 | 0, 0 | 0, 0 | 0, 0 | 252, 181 |
| Copies | 9 | 0, 0 | 0, 0 | 0, 0 | 42, 42 |
| Derived variables | 48 | 3, 0 | 7, 2 | 0, 0 | 74, 76 |
| Subgroups | 6 | 0, 0 | 0, 0 | 0, 0 | 128, 7 |
| The other small cases | 258 | 1, 0 | 9, 6 | 0, 0 | 182, 186 |
| All | 450 | 28, 1 | 21, 8 | 10, 0 | 3,042, 1,122 |

The remaining separations are of an exclusive or, and of an effect of sex that the sex term of eGFR cancels. The false edge is in the first [open](#open) case.

An earlier sweep, and further draws of its cases, led to two more fixes:

- A product's factor was `separated` given a noisy copy of the product, in 5 of 9 draws. A member of the set now explains two correlated squares only if its own square correlates more.
- One input of a weighted mean was `separated` from their effect, in 4 of 70 draws. While the inputs may replace a derived variable, and a tenth of the sampled graphs have the edge, that separation now has to be precise.
  None remains in 140 draws. On the clinical tuning seeds, the unresolved pairs without an edge rose from 13.2% to 13.4% of the true edges.

On five tuning seeds of the clinical development generator (120 variables, 12 sites, 3 million records), the first of these changes moved the share of clear edges that are `adjacent`
from 80.5% to 80.2%, and those that are `separated` from 0.58% to 0.75%. False `adjacent` edges stayed at 0.2 a study. [Accuracy](../docs/accuracy.md) has the figures of the release.

## Options that failed

| Option | Result |
|---|---|
| Splines with about 35 knots for steps and detection limits | The noise floor on their information left a signal-to-noise ratio near 0.1, and they gave false edges |
| Joint causes without a test of the graph's density | Chance cancellations put age after its effects among 120 variables |
| Least-squares loadings of the common factor | One direct edge between two effects distorts them. The median of the tetrad ratios ignores it |
| Ranking all products by their marginal correlations | Products of effects displaced that of age and sex |
| Dropping a parent whenever another set halves its effect | True causes were dropped |
| Doubting both edges of any two rivals | About 55 more unresolved pairs at 120 variables, which raised the unresolved pairs without an edge to 22% of the true edges |
| Exempting a whole derived block from the refutation of rivals | 79.0% of the clear edges were `adjacent`, for 85.0% |
| Scaling a common cause, and not its effects' pairs, for a subgroup | Sex was misordered |
| A bound that grows with the square root of the missing share | No false edge was removed |
| A second search for joint causes on the consensus graph | No gain, because the remaining case has two graphs that tie exactly |
| Probes in the first round, and a new order after it | Not built. The plan fixes the orders, so that all searches of a roster share its families |

A family has at most 64 terms. That limit first dropped the products without notice, which gave 26 false edges among 120 variables. It now drops high polynomials first.

## Open

This list is that of release 0.8.0. [Unmodelled terms](unmodelled-terms.md) and [contingency tables](contingency-tables.md) have the later work.

- An interaction at a treatment with a weak effect can put the outcome before the treatment. In 60 draws of 160,000 records, 12 had a wrong arrowhead (11 with 0.7.0) and 1 a false edge (none with 0.7.0).
  The facts behind the marks read moment tests without the bias that `omitted_terms.py` predicts. Adding it there is the next attempt.
- No product of two non-parents is screened, so an exclusive or is `separated`.
- Three-way interactions give one or two false edges in a discrete network of 30 variables with random tables.
- The thresholds in `hubs.py` are tuned on the generators of `tests/accuracy/`. The mechanisms were not ablated one at a time on the clinical generator.
- Two effects of a step, a ceiling, 30 irregular levels or a strong product stay `unresolved` at 170,000 records, although 0.7.0 separated them. A family with many curves or products has
  a standard error of up to 0.05 there, and a lack of fit from 0.05. The tables of 0.7.0 had bins, which fit a step.
