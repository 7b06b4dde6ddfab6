# Finds in the fixes to effects, descriptions and fits (838be7c7, 0277f828, f36c785d; tested at 70f33a00)

Run a script as `python SCRIPT FEDCAUSAL [--control] [--seed N]`. It exits with 1 while its bug is present. The controls of finds 1 to 5 exit with 0.
A cold Numba cache can delay the first search or fit by three minutes on busy cores.

|Find|Promise|Trigger|Expected|Got|Cause|Script, runs|State|
|-|-|-|-|-|-|-|-|
|1|F1|A covariate with `applies_if` has an empty or rare level|-7.42, from all rows|-0.33 (-1.05 to 0.39), from the subgroup alone, unstated|The new level filter requires a value|`subgroup_covariate_restricts_fit.py`, 2 of 2|Fixed in 4bf9f917|
|2|F1, M16|An ordinal confounder or group has a suppressed level|6.9% treated; a difference of 0.015|21.7% ± 2.6%; 0.27 (0.10 to 0.45)|`bound_suppressed_counts` skipped ordinal variables|`rare_ordinal_level_biases_free_effects.py`, 2 of 2 (the effect in 1 of 2)|Fixed in 4bf9f917|
|3|F7|Two of five sites withdraw during a fit, and one returns|The fit continues|"needs 100% of the yearly allowance"|The request was planned again, with another id|`interrupted_fit_is_not_resumed.py`, 1 of 1|Fixed in 4bf9f917|
|4|F8|One of six sites has withdrawn, and another is down|The fit waits|It finishes with four|Admission and rounds each permit a fifth|`fit_lacks_two_of_six_sites.py`, 1 of 1|Fixed in 4bf9f917|
|5|F1|An ordinal exposure has a suppressed level|0.054|0.034 (0.025 to 0.043)|No allowance in the free trend|`rare_level_of_ordinal_exposure_shrinks_trend.py`, 2 of 2|Open|
|6|O6|Clients and replicas of different releases|Results|See below|A new state and a new request field|`rolling_upgrade_with_fit.py --earlier FEDCAUSAL_0_10_0`|Needs an upgrade step|

Find 6: a new client's `--fit` on 0.10.0 replicas pays, and exits with 2 ("unknown field `prefers_fit`", 4 of 4). A 0.10.0 client's `fits` and `--fit` end in a traceback
once a fit is `failed` (1 of 1), and its `--fit` can print a narrower free estimate instead of the fit.

## What held

- A fit in flight across a rolling upgrade finished, and was free on the next graph. In one run, with a graph published seconds before the upgrade, reading it on the old graph was refused;
  that is probably the open bug about such a graph's explanations.
- `shared_allowance_under_faults.py`: two studies and a population, with each replica and two sites killed. Each site paid exactly 90%, a further 15% was refused, and all three intervals covered statsmodels.
- `simultaneous_fits_overbook_allowance.py`: of two simultaneous fits at 70%, one was refused before any charge.

## Untried leads

- A site that suppresses levels of over 8 variables, or the first level of `--by`, leaves a fit without counting toward the fifth.
- A waiting fit cannot be cancelled, and reserves its price in all studies.
- `verify` of a resumed fit; a restore during a fit; additions; hazard fits with events on day 0.
