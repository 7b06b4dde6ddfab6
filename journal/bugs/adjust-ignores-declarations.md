# `adjust` ignored declarations, and explanations gave false reasons

**Found by** an independent test of the clients, by a model.

| Symptom | Cause | Fix |
|---|---|---|
| The effect of a body mass index was "identified" given height and weight, which fix it | The criterion did not read `derived_from` | Such a set is never chosen. Without another, the status is `not_identified`, with that cause |
| An effect on a gene of the first tier was possible, or "identified" | A never-observed pair had two circles, whatever the knowledge | Tiers and forbidden causes apply to every pair, and no path ends in an earlier tier |
| After `--no-evidence`, an effect was no longer identified, and the sentence blamed the graph | The power of a separation is concealed | The sentence names the concealment. The status stays, since the other answer would reveal a comparison of concealed statistics |
| 100% of the replicates were "too few" for a mark | Every unpublished leaning got that reason | With enough support, the other two reasons are stated |
| A test "rests on about 0 records" | A separation by declaration was worded as a measurement | It is worded as a declaration |

The first fix tried only the sets without one variable, so it refused every exposure that is derived from a derived variable, such as obesity. An independent test
of that fix, by a model, found it. A set now omits a whole chain of inputs.

**Cost.** Fewer effects of derived variables are identified. Exports keep two circles on a never-observed pair, which claim nothing.

**Tests.** The last five of `tests/effects/test_adjustment.py`, and `tests/evidence/test_wording.py`.

**A tier without causes within it** was still ignored for a never-observed pair, which gave `not_identified` for `no_effect`. An independent test of this fix, by a model, found that.
It now counts like forbidden causes (`test_tier_without_causes_within_applies_to_a_never_observed_pair`).
