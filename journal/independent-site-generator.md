# An independent generator of differing hospitals

**Problem.** The [replication check](site-replication.md) was calibrated on `check_site_differences.py`, and the clinical generators had not shown the false edges at all. A result on those says little about other hospitals.

**Choice.** A model wrote `benchmarks/independent_sites.py` from the users' pages on data, local runs and formats, without reading the method or another generator. The distributions and the definition of a clear edge were fixed before its first run.
Two things changed after one run of release 0.10.0 at 10 million rows: the size, for the run time, and the count of false edges that no site could separate. **Run it only to report.** A method that is tuned on it has no independent check left.

```sh
python -m benchmarks.independent_sites .venv/bin/fedcausal --seeds 9101 9102 9103
```

## The studies

A seed gives one DAG of 120 variables and about 260 edges: age, sex, date of admission, ward, conditions, diagnoses, measurements (some log-normal), scores, drugs, counts and events. Its 40 sites have 30 million rows, and differ in size by up to 50 times.

| Sites differ in | How |
|---|---|
| Case mix | Age distribution, share of women (6% or 95% at some), every intercept and cut point, and the residual deviations |
| Effects | Each slope by a factor with a log deviation of 0.2, and each level's effect |
| Equipment | Unit, gain, offset, rounding and detection limit, for each measurement |
| Wards | Their shares; each ward beyond two is absent with probability 0.45 |
| Dates | Ranges of 2 to 17 years, growth, mergers, seasonal admissions and hemisphere. A date acts through the site's own season, trend and step |
| Follow-up | Its longest duration, the end of the study, and loss that depends on age. Death ends the follow-up of the other events |
| Recording | Panels that 25% to 90% of the sites have, single omissions, laboratories with few clinical variables, and up to 40% missing values |

`--control` removes all of these. The generator has no random measurement error beyond rounding, no variable that is hidden at every site by design, no thresholds or interactions, no selection, and only constant hazards. Values are missing completely at random.

## Scoring

- An `adjacent` edge is **false** if the DAG lacks it, even if no site records a separating set. One false edge of release 0.10.0 was of that kind.
- A true edge is **clear** if 3 or more sites record both ends, in 200,000 or more rows, and its partial correlation there averages at least 0.1. That correlation is between the parent's true term and the child, given the other parents' terms.
- A mark of an `adjacent` edge is **wrong** if it contradicts the DAG's ancestral relations.

## Results

`reference --seed N` with default settings, on seeds 9101 to 9109, each run once. The new method is that of commit da499597.

| | Release 0.10.0 | New method | Limit |
|---|---|---|---|
| False `adjacent` edges | 102 of 2,188 (4.7%) | 2 of 2,078 (0.10%) | 0.3% |
| Clear edges `adjacent`, of 2,196 | 1,999 (91.0%) | 1,994 (90.8%) | 80% |
| Clear edges `unresolved` | 196 (8.9%) | 202 (9.2%) | |
| Clear edges `separated` | 1 | 0 | 1% |
| Wrong marks | 2 of 2,845 | 0 of 2,769 | 0.3% |
| `unresolved` pairs that are no edge | 1,658 of 1,867 | 1,708 of 1,928 | |

Each cell below has release 0.10.0, then the new method. The times are of `reference` on 3 cores of a busy AMD EPYC, and the two did not run alternately. Generating a study takes another 43 to 61 s.

| Seed | False of `adjacent` | Clear edges `adjacent` | Seconds |
|---|---|---|---|
| 9101 | 4 of 244, 1 of 236 | 89.1%, 86.8% | 70, 80 |
| 9102 | 11 of 257, 0 of 241 | 95.1%, 94.3% | 62, 86 |
| 9103 | 17 of 228, 0 of 216 | 82.3%, 84.0% | 55, 71 |
| 9104 | 16 of 274, 0 of 249 | 95.8%, 92.3% | 71, 82 |
| 9105 | 19 of 243, 1 of 228 | 90.9%, 92.6% | 53, 73 |
| 9106 | 7 of 245, 0 of 236 | 94.3%, 93.9% | 76, 79 |
| 9107 | 10 of 232, 0 of 225 | 88.8%, 90.1% | 67, 76 |
| 9108 | 14 of 247, 0 of 233 | 97.0%, 97.0% | 64, 69 |
| 9109 | 4 of 218, 0 of 214 | 85.7%, 86.5% | 53, 53 |
| 9103, `--control` | 0 of 258, 0 of 258 | 99.6%, 99.6% | 110, 103 |

The control shows that the differences between the sites cause the false edges. Two events are too few to fix the new rate: its 95% interval is 0.01% to 0.35%.
One joins the date to a condition, at 18 sites, and release 0.10.0 has it too. The other joins two scores that a single site records together.

Neither method keeps the `unresolved` list short. A study has 59 to 394 such pairs, against under 10 in the control, and 89% of them are no edge.

Small studies with differences that this generator lacks still gave false edges: [a threshold](bugs/threshold-under-differing-case-mix.md), and [a second analyzer at one site](bugs/nonlinear-cells-of-one-site.md), which commit 85d30a23 fixed.
Seeds 9101 to 9104 ran again after that commit, in 63 to 75 s. They had 1 false edge of 937, no wrong mark of 1,298 and no `separated` clear edge. Of their 1,015 clear edges, 902 were `adjacent`, against 907 before.

Seeds 9110 to 9112 ran once on commit bedd649a, after the [second round](site-replication.md#second-round). They had no false edge of 680, no wrong mark of 970 and no `separated` clear edge. Of their 691 clear edges, 653 were `adjacent`. Of their 327 `unresolved` pairs, 286 were no edge.

Seeds 9201 to 9205 ran once on commit c9c44a41, after the [third round](site-replication.md#third-round). They had no false edge of 1,143, no wrong mark of 1,664 and no `separated` clear edge. Of their 1,175 clear edges, 1,090 were `adjacent`. Of their 706 `unresolved` pairs, 607 were no edge.
