# A site that moved to a proposed dictionary left the graphs of the dictionary in service

**Found by** an independent test, by a model (`tests/cases/core/previous_export_leaves_earlier_dictionary.py`).

**Symptom.** Two of five stewards refreshed under a proposal. The nightly search then paused with both `not_approved`, until four had moved, and `site status` said that nothing needed to be done. Three ordinary commands did that:
`approve --variables all` after a renaming, any later `approve` after a removal and a redefinition, and the retraction of 300 patients who were added to the new export.
Within a period, the first also restricted the export in service, and so bought a correction.

**Cause.** The previous export serves the earlier dictionary. An approval kept only names of the newest dictionaries, so it silently withheld the dropped variable, and with it that export. The name could not be approved or excluded again.
Every retraction from the export in service discarded the previous export, because the coordinator recognized a retraction by its absence.

**Fix.** An approval knows the variables of both offered exports, and `all` removes none of them. A retracted addition discards the previous export only if that has the addition, or lists no entries.
The coordinator recognizes a retracted addition by its absence from an export that is still offered. That also works after the site's own refresh, which used to hide the retraction, so that the refresh answered the old plan.

**Cost.** A dropped variable stays in the approval until no offered export has it. The retraction of the new full export still ends the previous one.

**Test.** `tests/site/test_previous_export.py`, and `test_retracted_addition_renews_the_plan_beside_a_previous_export`.
