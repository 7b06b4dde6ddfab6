# A dropped variable that returned with another type kept every site from approving the dictionary

**Found by** an independent test, by a model (`tests/cases/core/commands_under_proposed_dictionary.py --variant readded`).

**Symptom.** All five sites had moved to a dictionary without `dose`. The operator later added a binary `dose`. `site approve` left each site `not_approved` and asked for a new export, although the export in service fitted.

**Cause.** Since [an earlier fix](moved-site-leaves-earlier-dictionary.md), the approval keeps the previous export's variables. `list_changed_variables` compared those with the new dictionary too.

**Fix.** It compares only the names of the export in service and the waiting one. The previous export serves no dictionary that defines its variables otherwise, and an export with the new definition still waits for an approval.

**Cost.** None.

**Test.** `test_dropped_variable_that_returns_with_another_type_needs_no_new_export`.
