# The marginals repeat a subgroup's count

**Open.** The finder of [the masks' fault](joint-missing-values-break-the-noise-floor.md) had calculated it, and an independent review, by a model, measured it.

**How it shows.** Two declared subgroups of 30 binary variables each differ by a suppressed level of 5 records. The marginals' stated noise gives that count a deviation of 12.7 at the yearly price, and 11.0 in `fedcausal run`.
That is 10 to 11 times the round's share of the floor, and about the share of the whole export. With 5 variables in each subgroup it is 1.9 times. The budget holds.

**Cause.** Each variable releases its subgroup's count with independent noise, and the round's floor is computed for one variable. Only the limit on the histograms' rho bounds their mean.

**Options.** Dividing a variable's floor share by the size of its declared group would multiply the noise of those counts by √30, and their count gate would rise from about 450 to about 2,400 records. It would not cover undeclared panels, because no noisy count precedes the round.
Lowering the limit on the histograms' rho to the round's share covers both, and multiplies the noise and the gate of wide studies by 3.3. Neither was built: both figures are calculated.

**Test.** `test_records_between_two_nested_subgroups_keep_the_share_of_the_marginals` is an expected failure. It uses only the missing counts, and measures 7.4 times the share.
