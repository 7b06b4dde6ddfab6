# Several studies on one cluster

## Problem

A second study needed a second cluster, and at each site a second directory, secret and service. The same patients then started again at rho 0.

## Design

**A study is a view on both sides, so no search, route or life-cycle rule was changed for it.**

| Side | Each study has | All share |
|---|---|---|
| Replicas | A `StudyState`, which `State.select_study` lays over the default study's fields. A `Store`, `Services` and `Leader` on that view | The log, identities, workers, compute slots, and each site's key and ledger |
| A site | A directory with its own history, records and answers, and an agent in a thread | The secret, the credential, the ledger with its lock, and the default study's price table |

A request gets its study's view before its handler runs, so a new route is isolated without any code of its own. The default study is the state and the directory of earlier releases, so nothing migrates.
Only the chosen options were built; the others were compared by argument.

| Question | Chosen | Rejected, and why |
|---|---|---|
| A study's records | Its own export | Columns of one shared export, like a population: two OMOP studies have different index dates and patients |
| Isolation | A view of the state | A study in every record, and a filter in every route: each of about 40 routes, and each later one, could omit it |
| The site's history | One for each study | A map of studies in one history: every command, merge rule and padding estimate would change, and a conflict in one study would stop all |
| Snapshot indices | A range for each study, from a checksum of its name | One counter: an export reserves its index before its first charge, so two studies can take the same one, and the second would be refused for good |
| Equal exports in two studies | The dictionary names the study, so the cohorts differ and both pay | One cohort: it answers one plan, which the other study's members could then read |
| The budget | The account for populations, with the default export's floor share kept free in every epoch | Equal parts of the whole budget: a new study would change the price of the nightly graph |
| `site withdraw` | It leaves every study | Only the default one: a steward who must stop releases would have to know all studies. The price is that a site cannot leave only the default study |

## What the design had to add

- **Each study's history has its own key.** With one key, the coordinator could return one study's sealed approval as another's, and the site would merge it.
- **A move to another cluster ends each study's approval.** That cluster can have a study of the same name.
- **Response headers name searches.** The receipts for witnesses are filtered by the caller's studies.
- **A ledger cannot be filtered,** because it is a hash chain. It needs membership in all the site's studies, or the role auditor.
- **An export can lose its room before its first answer,** if other studies are searched first. It then waits for the next quarter, instead of being refused for a year.

## Not built

- Followers replay only the default study's running search, so a further study's search starts from its decided tests after a failover.
- Metrics and webhook notifications for further studies.
- A site without the default study, whose approval holds the budget.
