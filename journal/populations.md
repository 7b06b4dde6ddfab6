# Populations

## Problem

A subgroup needed a new export at every site. In the adoption review, one site's export was refused, so the official graph mixed two populations without a note. The price table kept 15% of the budget for populations, and nothing spent it.

## Design

**A population is a field of the dictionary.** `select_definitions` keeps it, so the cohort id, the site's signature and the roster version cover it without further code. `apply_declarations` filters the records. A site derives one more `Export` for each approved
population, and `Offer.select_population` shows it to a search as the only export. No query, test, effect or check of a signature knows about populations. `run --where` gives the one-off export such a dictionary directly.

[Privacy](../docs/privacy.md#populations) has the argument. Only the chosen options were built; the others were compared by argument.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where is the definition? | In the steward's approval | In the query: the coordinator would choose it, and every query kind would need a filter and a second gate |
| When is budget reserved? | At the first charge, for the whole price, from the ledger alone | In `AdvanceDate`: every refresh would reserve for every approved population, and merges and recovery would need the new state |
| How are strata charged once? | Disjoint populations of one export share a snapshot index, so `compose_charges` already takes their maximum | The heaviest set of overlapping definitions: it is tighter for chains of intervals, but needs a clique search in the accounting |
| Which epoch's floor? | The export's | That of the approval: a yearly export would get four floors, and two nearly equal populations one each |
| Nearly equal populations | The floor | A gate on each difference: it costs rho for every pair, and a population's answers would depend on which others were approved |
| The cohort id | A keyed hash of the source's id | Of the selected records: it shows without noise whether two populations are equal, or one is empty |
| A variable that the definition fixes | It stays, as a constant | Dropping it: `applies_if` and `derived_from` may name it, and variable indices would differ between a study's graphs |
| The plan's quorum | The search's own | The official one: a population whose variable a third of the sites lack could never be searched |

## Wrong guesses

- **Disjoint strata share one floor, as they share one rho.** A patient is in one stratum, but the floor is about a count. The change that raises a cell and keeps the export's totals moves two strata, so an index counts with its two largest floor shares.
  To keep five floors for a lifetime and still charge strata once, a population's rho buys half the usual floor share. At rho 0.03 that is 0.075, and the count gate is at about 750 records.
- **FCI already allows for selection.** Its rules do, but an arrowhead from a tier says only "no cause of the other end", while R1 reads it as "no cause of the selection either". For a -> s <- b <- c with a in the first tier, the search published b -> c, which is reversed.
  Knowledge now gives no arrowhead at a possible cause of the definition's variables. That loses true marks if those variables have no tier.
- **The count needs no delay.** A cohort's count reads no record, but a population's reads its variables in every block.

## Measurements

`tests/site/test_population_privacy.py` aims every round and fit at one count, on 100,000 records with a yearly export, and m = 10.

| Count | Lifetime rho | Populations answered, of 4 | Deviation |
|---|---|---|---|
| Between two cut points, both sides of one requested first | 1; 50 | 3; 2 | 37.6; 17.9 |
| The same, with the two nearly equal populations first | 1; 50 | 3; 2 | 33.3; 16.4 |
| A cell of two binary variables, with the strata of both | 1; 50 | 3; 2 | 15.4; 15.7 |

In `tests/system/test_populations.py`, 36,000 of 180,000 records at two sites gave a hazard ratio of 0.754 for a true 0.75. Its interval, 0.46 to 1.18, is that of a meta-analysis of two sites.

## Not measured

- The error limits of a graph at a population's price, whose floor share is half that of a quarterly export.
- The information that covariances give about the difference between strata, through the law of total covariance. It grows with the number of variables that differ between the strata.
