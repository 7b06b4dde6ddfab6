# A retracted addition stayed in the graph through the previous export, or took the whole site with it

**Found by** an independent test, by a model (`tests/cases/core/commands_under_proposed_dictionary.py`, default and `--variant shared`).

**Symptom.** A steward exported 8,000 added patients again for a proposed dictionary, to the same path, and retracted that path. The command said that no new graph uses these records. The next official graph had them.
If both exports held one frozen copy of the addition, its retraction instead took all of the site's records out of the graphs, and a large site then paused every search.

**Cause.** The first was a regression of [an earlier fix](moved-site-leaves-earlier-dictionary.md), which kept the previous export unless it had a copy of the addition. A file that is written again is a copy only if its columns are equal, and the previous export's columns are deleted.
The second came from discarding the previous export as a whole.

**Fix.** The previous export loses its additions if one has the retracted entry's patients, by the digest of their identifiers. It keeps its full export.

**Cost.** Its other additions leave too, because its cohorts do not list their entries. Listing them would change the stored history. An earlier file with only some of the patients needs its own retraction.

**Test.** `test_retraction_covers_the_previous_addition_of_the_same_patients` and `test_retracted_addition_of_both_exports_keeps_the_previous_full_export`.
