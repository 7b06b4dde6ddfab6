# Making a steward's commands hold

Independent tests of 0.10.0 found 18 faults in the site's life cycle. They have three causes: a command named one copy of some records, a site-wide rule was repeated for each study or not at all, and the command inferred from its own options what the coordinator held.

## The model-based test

`tests/support/steward_model.py` runs 60 random steps on two studies: snapshots, additions, retractions, approvals, dictionaries, dates, searches of the export and a population, a stopped service, and commands in a restored directory. It was written before the fixes. With 600 seeds, 184 runs violated an invariant on 0.10.0:

| Invariant | Runs | Bug |
|---|---|---|
| A site without an offer has a waiting export | 149 | [minimum-stranded-study](bugs/minimum-stranded-study.md) |
| The offer counts only its own records | 25 | [retracted-addition-counted](bugs/retracted-addition-counted.md) |
| A retraction holds for the export in service | 9 | [retraction-missed-copies](bugs/retraction-missed-copies.md), [merge-undid-retraction](bugs/merge-undid-retraction.md) |
| A retraction holds for the previous export | 8 | retraction-missed-copies |
| A paid export stays in service; an offered cohort answers | 5; 2 | [addition-removed-paid-export](bugs/addition-removed-paid-export.md) |
| A population's records are charged once | 4 | [population-charged-twice](bugs/population-charged-twice.md) |
| A large addition counts at once | 1 | [dictionary-change-deferred-additions](bugs/dictionary-change-deferred-additions.md) |

After the fixes, none of 1,200 does. The first generator gave all runs the same weights, and never lowered the budget below what was spent, so it missed the spent budget in 300 seeds. Each run now draws its own weights.

It also refuted two first fixes:

- Retractions were identified by their entry. A restored directory that retracted the same entry again, after the steward had frozen the records anew, was then taken for a known command. Each has an id now.
- A population's export only kept its price. A budget that fell below that price still gave the population new ids. The population now keeps the first id of its source.

It cannot find faults of delivery, of file checks or of the padding, which are outside the transition function. Those have tests with real commands.

## What a retraction names

| Option | Outcome |
|---|---|
| A directory, as in 0.10.0 | A repeated snapshot has another one |
| A path | Each year's export has the same path, and the correction would go with the wrong one |
| A content digest | Differs with one more column, another dictionary or another study. Two additions of one patient can have the same |
| Chosen: equal digest and patients; or the same path and patients with equal shared columns; or the same unmodified file | The last rule is left out for an id under the same dictionary, where the other copy is usually the corrected mapping |

## Delivery

A cohort's id covers its records, variables, minimum and population. So the stored offer is permitted exactly if its ids are among those that the site may release, and its evidence flag is. That one test replaces a list of options. A stated restriction still replaces the offer, since a wider one may be in flight.

The alternative was a minimum in the default study's offer, which the coordinator would apply to the others. It needs one request instead of one for each study, but retractions need the delivery for each study anyway, and the rule would exist twice.

## The identifiers of a retracted addition

| Option | Outcome |
|---|---|
| Forget them | A patient could be charged in two cohorts that count as disjoint |
| Keep them in the history | Its size would show the addition's, or need about one byte of padding for each patient of the export |
| Charge later additions under a new reservation | A full price for a lost disk |
| Chosen: a copy beside the checkpoint | The checkpoint's disk already outlasts the directory |

## Not changed

- An export that answered nothing still commits 5% of its price, so about 20 changed snapshots before any search use up the corrections. Its noisy counts were released, and lowering the share needs a new bound on their precision.
- A waiting export does not start while the frozen copy of one of its additions is lost, which can show that addition to the coordinator.
