# A variable that a search lost was made up for

**Found by** an independent test that checked clients' records under faults, by a model.

**Symptoms.** During a pause, the only site that measured a confounder refreshed with that column empty. The other sites' empty columns counted for it, and the
official graph got a false edge. In another case a site of 1,200 records, invited after the submission, made up for the missing site that held the variable.

**Causes.** Only missing sites were compared by what they had measured. Variables, unlike sites and records, were counted at every available site.

**Fix.** What a remaining site's submitted cohorts measured must still be measured. Only sites of the submitted roster count, with the variables that they offered then.

**Cost.** Such a search pauses until the variable returns or the search is replaced. A submitted cohort that is replaced before any answer shows no loss.

**Test.** The last two tests of `tests/coordinator/test_quorum_history.py`.
