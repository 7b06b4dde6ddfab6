# Independent reviews of release 0.7.0

The reviewer wrote none of the reviewed code. All verdicts are model-labelled. The reviewer's own fixes, in the last section, have had no review.

## Privacy of the family query

The method: take each record type's real, clipped contribution in units of the noise, and solve for the linear estimate of a cell that is unbiased for every cohort of those types.
Unlike a contrast, this needs no assumption about which sums a cell moves. At rho 0.044 and a floor share of 0.315, the deviation must be at least 17.8.

| Plan of a dishonest coordinator | Deviation | After the fix |
|---|---|---|
| A periodic spline that is constant on the real values, and so not centered, repeats one pair under 20 keys | 7.3 | 19.4 |
| The same with a comb on integer variables | 6.3 | 19.4 |
| Requiring a variable, and its `Missing` feature, select one cell under different keys; 6 variables | 8.5 | 33.1 |
| A curve that is constant on the three values of each of 60 variables | 11.2 | 35.5 |
| A step in the exposure of up to 120 log families | 27.5 | |
| A subgroup's variable in place of its selector | 18.5 | |
| Hill climbing over links, coefficients and hints, on 2 to 4 binary variables | 18.7 | |

- **The count gate had a gap.** `pregnant` times `Missing(psa)` counted as a product of exclusive subgroups, but the feature was not 0 outside its subgroup. A score over 3 records was released. It is now 0.
- **The sensitivity held** on 1,000 neighbouring cohorts, under random plans of up to 150 families with extreme records. The largest change was 0.89 of the bound. This used the tests' generator with other seeds and sizes.
- **The floor is tested, not proved.** Its argument ignores that the clipping weight is a function of the record. One of 75 plans that spend a record's norm early gave 15.2, though only over a restricted set of record types.
  The bound on fitted values uses estimates. Three of the four gaps had one cause: the argument trusts a feature that the coordinator shapes to be centered. The guarantee in rho depends on none of this.

## Privacy of epochs

| Find | Result |
|---|---|
| A cohort id omitted the study. An offer showed exactly whether an analyst's population had no patient or one, for a rho of 0.0000075, or whether it excluded one | Fixed, and checked again |
| A refresh with the first export alone left the additions in service, where they answered new fits | Fixed, and checked again |
| Additions still paid 0.125 two years after the steward had approved 0.01 | Fixed, and checked again |
| The migration composes additions without identifiers in parallel | Stated as an assumption in [epochs.md](epochs.md) |

Reading found no fault in the composition over indices, the two schedule draws, the fixed count dates, the returning export or the conversion of ledgers. The review did not repeat the
numerical tests of averaging across epochs. A migrated site can have more than five floors in its life, because old releases keep theirs.

## What the site's history shows

- The sealed size was equal for additions of no patient and of one. With up to 1,000 variables and 400 additions, the compressed history took at most 0.82 of its padding, so the size did not double.
- **The service's own recovery showed whether additions were empty.** One overwritten, empty export restored every lost empty addition. The site returned without its steward after three empty nights, and not if the first had one patient. Fixed, and checked again.
- Writing a night's export again and repeating `--add` still shows whether it was empty. That is an expected failure again.

## Changed tests

These are the changed and deleted assertions in `tests/`, `testbed/` and `checker/` from commit f3df28f to f0dc905. Those not listed are renames, or at least as strict.

| Change | Verdict |
|---|---|
| Expected failures removed for a cut text file, zero-filled rows, and a 0 beside small amounts | Justified: each input equals a valid export. Two names claimed a refusal, and now name the sidecar |
| The same for visits without identifiers | **Weaker.** A summary of five patients can be released, and requiring identifiers would prevent it. The expected failure is back |
| The quorum publishes, where it paused, if a missing site's column was constant before its refresh | Justified, although the assertion is reversed. The graph has a note, and the pause is still tested for a column that no answer describes |
| Stability without the bounded mode; the report says "search not repeated" | Stricter |
| An empty export that is written again during a recovery | **Weaker.** It passed only with another command, and failed with the old one. The expected failure is back |
| Three deleted tests of old site directories had no successor | **Weaker.** One port failed: a replaced snapshot returned after a downgrade. Fixed, and all three are back |
| A site with lost additions releases nothing; a stopped site needs `confirm-spending`; the checker's sites have checkpoints | Justified. Safer, less available, and in the upgrade steps |
| Additions without identifiers are refused, so their comparisons by column went | Justified |
| A witness detects the loss of every copy, in place of the entry's survival | Justified: no copy exists. After the fault, the test disables all of the simulator's safety checks |
| Tiers may cause new row-level charges | Justified: the old assertion depended on the noise. The new one forbids any other charge |
| Low support is calibrated, no longer an expected failure | **Weaker.** Undecided edges had moved above its limit of 0.3, which left 3 edges. The limit is now 0.6: 5 of 19 are true, and their support sums to 8.3. So few edges show only a gross error |
| An addition changes at most 1% of the marks | Stricter: 12 seeds, and a bound of an eighth in place of a third. Four seeds are expected to fail, where three were listed before |
| The predictor's powers | Removed with the feature |

## Exports and effects, as a user

96 exports went through `site check` of both releases.

| Find | Result |
|---|---|
| Zero-inflated counts were refused | Mostly fixed, [at a price](ambiguous-exports.md#zero-below-a-large-count) |
| Newly refused: a control file with a date, `5,000`, `5000.0`, R's `[1] 5000`, a log of several nights, a CRC-32 alone | Fixed. Of a sidecar's numbers, one must match |
| A truncated file passed beside `5,000 rows`, `5000 rows selected.`, or a line of name, date and count | Fixed |
| A catch-all absorbed `b'E11'` | Fixed |
| Newly refused, with advice that could not help: intact, long and round identifiers | Still refused. The error and the manual now have a remedy |
| Newly refused: the output of `sum`; a JSON file of the export's name with the setting `nrows`; a listed namesake in an absent directory; `wc -l` in `NAME.rowcount` | Not fixed. Each error names the sidecar to update or delete |
| Newly refused: `1.234` beside `1234` as two patients; a single patient numbered 100000000000; a real 9 after a gap | Not fixed |
| Still refused: two counts that share their zeros, unless one has a `lower` bound of 0 and the values 1 and 2 | Kept, since shared codes give a false edge |

A site directory of release 0.6.0, with additions under `--assume-disjoint`, took a new addition after the changelog's upgrade step.

`fedcausal run` and `effect` found no fault on a new generator with 8 sites of 1,500 to 200,000 records and outcomes of about 1%. With binary, ordinal, categorical and count exposures, 251 of 252 odds ratios covered
the truth, so the intervals are conservative there. An empty cell gave a lower bound of 0. Three kinds of real values outside a subgroup were refused, and three valid subgroup effects were covered.
