# When another set doubts an edge, and when it separates a pair

## Problem

A pair that is dependent given its parents is challenged with other sets. An open challenge was the reason for two thirds of the unresolved clear edges of the development generator,
and for a third of the false `unresolved` pairs. The figures are from tuning seeds, with each study's plan held fixed.

## The level of a challenge

An edge had to pass each challenge with a z-score of 4 beyond the whole lack of fit. But an edge needs all of its challenges, so this is an intersection-union test, and their number needs no correction.
Only about 2 false pairs for each 100 true edges reach the challenges at all. The table has the unresolved pairs of over 90% of the sampled graphs, by the least z-score of their challenges, in five studies of 120 variables.
The deviation is the root of the squares of the error and of a share of the lack of fit. A cell has clear edges / other true edges / pairs without an edge.

| Share of the lack of fit | z under 2 | 2 to 2.5 | 2.5 to 3 | Over 3 |
|---|---|---|---|---|
| 0.25 | 63 / 35 / 35 | 7 / 3 / 0 | 8 / 2 / 0 | 36 / 18 / 0 |
| 0.33 | 66 / 37 / 35 | 7 / 1 / 0 | 10 / 4 / 0 | 31 / 16 / 0 |
| 0.5 | 74 / 39 / 35 | 13 / 4 / 0 | 14 / 4 / 0 | 13 / 11 / 0 |

| Option | Result | Kept |
|---|---|---|
| 2.75 deviations, with a share of 0.33, for every edge | 2 to 4.6 points more of the clear edges, but 2 false among about 600 new `adjacent` edges. One of those had only 75% of the sampled graphs | No |
| The same for edges of 90% of the sampled graphs, and 4 for the others | One of the two remained. With 500 million rows, 94.8% instead of 93.3%, and a third false edge: a selected laboratory value biased a moment test by 1.3 times its bound | No |
| That, with a share of 0.5 | About half of the gain | Yes |
| An older family overrules a noisier one with the same set, whatever that one's lack of fit | Three more edges in BRFSS, but a false edge beside an ordinal cause with 30 irregular levels | No |

## Separation by a challenge

A challenge separated a pair whose bound given the parents was small. That bound includes twice the lack of fit of a moment test, which says little about an edge.
A logistic model of 16 features predicted the clear edges among 6,000 pairs with an independent challenge. Its loss was 0.43, that of boosted trees 0.38, and that of three features 0.48.
Those three are the share of the sampled graphs, and the effects given the parents and given the challenge's set. The lack of fit of the challenge had no weight.

| Option | Result | Kept |
|---|---|---|
| The model of three features, at a probability of 5% | About 17 false pairs fewer for each clear edge lost. It separated a weak edge that a common effect cancels in every sampled graph | No |
| The first effect plus twice the second is under 1.25 notable effects, for edges of under 30% of the sampled graphs | Nearly the same exchange. It separated a true edge of 29% of the graphs | No |
| That limit times the squared share of the graphs without the edge | The hard cases pass, and the rule has the form of the limit on the remaining share | Yes |

## A risk score as the rival of age

With 500 million rows, two fifths of the unresolved clear edges were those of age, challenged by a risk score of age and four conditions. The score usually came after the pair in the order, because one of
its conditions did. It then had no test with the later end that could refute it. With 1,000 variables, ten such scores each leave 9% of their variance given age.

| Change | Clear edges `adjacent`: 120 variables; 300; 300 with 500 million rows; 1,000 | Kept |
|---|---|---|
| Before | 85.1%; 75.6%; 92.1%; not run | |
| The best of the other inputs' tests bounds the score's effect | 86.1%; 78.1%; 94.3%; 64.8% | No: the own effect of sex cancelled its path through eGFR, which made creatinine `adjacent` |
| Their weighted mean, without any one of them | 85.9%; 77.7%; 94.1%; 64.6% | Yes |
| And the bound of any rival's own test at 2.75 deviations | 85.9%; 77.9%; not run; 64.7% | No |
| The refutation also applies to the omitted causes, which had added the same scores again | 87.8%; 80.4%; 95.2%; 66.1% | Yes |
| And a derived rival's margin shrinks with its number of effects, as prior odds | 88.0%; 81.5%; 95.2%; 67.2% | Yes |
| The same for every rival | 88.1%; 81.9%; not run; 67.3% | No: it gains little, and weakens the challenges by omitted causes |

No change added a false `adjacent` edge, a wrong mark or a separated clear edge in about 10,000 `adjacent` edges.
Each doubtful edge of age had also made all ten scores `unresolved` with its effect. The same prior odds now separate those pairs, which cut the false `unresolved` pairs of 1,000 variables from 1,304 to 867.

## What does not bind: the plan's budget

One development study of 300 variables, 40 sites and 10 million rows was searched at the default price, and with 2,500 times the rho as a stand-in for 500 million rows.

| The follow-up round | Default: `adjacent`, `separated` | Stand-in |
|---|---|---|
| None | 81.7%, 15 | 92.4%, 1 |
| 5,000 terms | 83.4%, 15 | 94.1%, 1 |
| An independent pair counts by its probability of an edge, and a pair gets four challenges | 82.9%, 15 | 94.2%, 1 |
| That ranking, with 2,500 terms | 81.6%, 15 | Not run |
| Every regression, with four challenges | Not run | 95.6%, 1 |

So the ranking stayed. The wrong guess was that better values would recover separated edges: the first round already covers half of the probability of the independent pairs, and its noise barely lowers that sum.

The stand-in for 1,000 variables has 10 sites, 3 million rows and 300 times the rho, which gives about the noise of 200 Zipf sites with 100 million rows. Earlier stand-ins had ten times that noise,
or sites so small that the count gate removed variables, and gave 19% to 41%. This one gave 63% before any change. Another 7% of its clear edges are unresolved only because ten sites leave some variables never observed together.

## What remains

**`registry`.** With 300 variables, 1,154 `unresolved` pairs had no edge, and an F1 of 0.90 allows about 330. Of those, 321 have a true edge at another member of the same laboratory block, where the members correlate at 0.98.
Those alone use up the allowance, and their tests have errors of 0.01 to 0.1. Another 200 touch a block, 230 a sparse panel, and 403 neither. With 100 variables the budget does not bind, and F1 is the same.
Separating every pair whose fitted probability of a clear edge is under 4% would remove 347 false pairs, lose 16 clear edges, and give about 0.81. No rule on the present tests reaches 0.90 within the limit on separated edges.

**NHANES.** With noise, a wave has an error of 0.035 on each correlation, so nearly four fifths of the unresolved pairs have an inconclusive test or an imprecise separation. Without noise, the largest class is that of open challenges.
Sex and height stay unresolved because grip strength and lung volume could mediate their relation, and so few waves have those that the test given them has an error of 0.12, or is undefined.
Weight and waist stay unresolved because the body mass index, which is derived from weight, could replace it. The lower level of a challenge raised the `adjacent` edges from 31 to 41 for one draw.

**False edges on `registry`.** An unused seed with 300 variables has F1 0.74, and 7 false of 906 `adjacent` edges. Four of them end at one laboratory value. With the same plan, the earlier level of a challenge gives the same seven,
and so does a search without the refutation of derived rivals. Their cause was not traced.
