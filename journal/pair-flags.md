# Flags of a pair, beyond its own test

`borderline` and `site_specific` were both read from a pair's one deciding test. Neither is a property of one test.
Figures are from tuning seeds.

## `borderline`

### Problem

`benchmarks.moment_budget` found 6 of 76 pairs unmarked that differ between a noisy and a noise-free search. We also found that
`graph.json` did not hold the flag for separated pairs at all, and that the benchmark did not show how many pairs had it: 91% at
10,000 rows a site.

We had guessed that a changed neighbour changes which separators are tried. That explains few cases. In 120 noisy searches
(10,000 to 300,000 rows a site), most unmarked pairs were true edges that a **cancelling set** had separated. Among the hundreds of
sets tried, one with a common child leaves an effect of 0.01 to 0.04. Noise then removes that in ways that the test's standard error
does not show: a smaller basis, a larger misfit, and less weight on the sites where the effect differs. Given the possible parents of
either end, these pairs have z-scores of 5 to 200.

### Options

Each cell is the marked share of the pairs that are `adjacent` without noise and separated with it, then the marked share of all separated pairs.

| Rule | 10,000 rows (94 pairs) | 30,000 (36) | 100,000 (14) |
|---|---|---|---|
| Own test within 3 deviations of the noise (before) | 100%, 91% | 97%, 45% | 50%, 14% |
| Own test within 2 | 99%, 58% | 89%, 25% | 43%, 9% |
| Own test within 2, ignoring its misfit | 100%, 60% | 100%, 27% | 93%, 10% |
| z above 3 given the possible parents of each end | 69%, 1% | 89%, 1% | 100%, under 1% |
| **Either of the second and fourth** | 100%, 58% | 100%, 25% | 100%, 9% |
| The same, but any clearly independent test of the pair overrules the second | 97%, 38% | 97%, 8% | 100%, 1% |

The last rule marks far fewer pairs, but the requirement is every pair. The share at small sites is real: there the noise hides any effect
under about 0.05, and most pairs without an edge look the same as a pair with such an effect.

Of 15 edges that were `adjacent` only with noise, 2 were unmarked. Both had an effect under 0.04, and an end with a separation of the fourth
kind, which had taken away the neighbour that separates them. Such edges are now marked: 77 more of 10,488.

### What remains

In 8 cases at 300,000 rows, the noise-free search kept a false edge that the noisy search removed with a clear test. Nothing in the noisy
search can show that.

Seeds 301 to 306 then left 6 of 600 changed pairs unmarked. Three were of that kind. In two, a misfit above 0.1 excused an effect of 0.07 to 0.08,
and the noise-free test was inconclusive; the rule for a test's own flag now counts at most 0.03 of its misfit. The last was a true effect of 0.02
that the noise had moved by 2.1 deviations. A limit of 2.5 would mark it, and 76% of the separated pairs at that size instead of 58%. We kept 2.

## `site_specific`

### Problem

Studies without any artefact had up to 29 flagged pairs, and `combined` up to 44 that were not planted. We took them for errors of the rule
that leaves a site out. Only 1 of about 500 was a true null. The others were real dependences at one site, given that separator:

- The separator leaves a weak path open, which is under `min_effect` except at the site with the steepest slopes.
- A mismeasured conditioner leaves its path open, also for distant descendants.

### Choice

Both go away when the path is blocked elsewhere, and an artefact in the pair itself does not. So a flagged pair is tested again, given each
end's possible parents, and with up to three neighbours added greedily. It keeps the flag only if the site's dependence survives.

| Three studies each | Planted pairs flagged: before, after | Other pairs flagged: before | After: inseparable at that site | After: wrong |
|---|---|---|---|---|
| `equipment_artefact` | 14, 14 of 15 | 66 | 25 | 3 |
| `mismeasured_confounder` | 16, 16 of 21 | 81 | 32 | 4 |
| `combined` | 7, 7 of 17 | 96 | 2 | 4 |
| `slope_shift` | | 69 | | 0 |
| `noise_shift`, `prevalence_shift`, `sign_reversal`, `rare_levels` | | 101 | | 1 |
| `small_sites` | | 15 | | 5 |

"Inseparable" pairs are right, although the simulator does not list them: no set of recorded variables d-separates a mismeasured variable's
parent from its child. The planted pairs that we examined and that lack the flag are children of a mismeasured confounder, whose effect at the
site is within the misfit or the margin.

The pass runs after the search and changes no edge or mark. It could replace the separator with the better one, but orientation has used it by then.

## Fresh seeds

No rule was changed after these runs. On seeds 311 to 316, 469 of 471 changed pairs are marked. Both others are `unresolved` without noise, and
their own tests moved by more than 2 deviations. One is a true edge whose effect differs between sites: 0.07 without noise, 0.01 with it.
On seeds 401 to 403, 35 of 40 planted pairs are flagged as site-specific, and 8 flags in 15 studies are wrong.
