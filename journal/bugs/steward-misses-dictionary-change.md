# A steward was not told that a dictionary needs a new export

**Found by** a model that followed the manual on a local cluster of three sites.

**Symptom.** The operator removed a variable that all sites released, or gave it an `applies_if`. After `site approve`, `site status` said that nothing needed to be done.
Every later official search was published under the earlier dictionary, and would have been until the sites' next exports.

**Cause.** The coordinator uses an export only if `select_definitions` of its variables equals that of the dictionary. The steward's commands instead used `list_changed_variables`,
which decides what needs a new consent. That leaves out removed variables, subgroups and dates.

**Fix.** `SiteConfig.list_outdated_variables` compares what the coordinator compares, and `site status` and `site approve` name its result. The test of consent is unchanged, since these changes release nothing more.

**Open.** The graph has no note that a newer dictionary is waiting. A removal could be free if the coordinator ignored a variable in stored answers, which was not attempted.

**Test.** `test_steward_learns_of_each_dictionary_that_needs_a_new_export` in `tests/site/test_status.py` checks the commands against `OfferedExport.is_defined_by`.
