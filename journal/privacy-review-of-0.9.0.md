# Privacy review of 0.9.0

An independent review read each release that is new since 0.8.0 against its argument. It found no sensitivity that is too small and no missing count gate. It found one error in the composition of rho, and two leaks outside the budget.
Of further studies, it read only the prices, the snapshot indices and the authorization.

## A population could share the index of another study's export

Each further study takes its snapshot indices from a range that the CRC-32 of its name selects, and the coordinator chooses the names. With two equal checksums, an export is refused an index that is already charged, but a population was not.
It then counted as disjoint from the other study's export, so the ledger omitted its rho of 0.03. That needed the steward to approve both studies, and one of them to replace an export before its first charge.
A population now skips every charged index. An export that meets a charged index is still refused, which delays that study and releases nothing.

## Tables of two rounds went below the noise floor

`contingency_floor.py` gives the exact precision of a cell from one query's tables. That is the least information over all changes that raise the cell, and minima do not add up: each query can supply the interactions that
limit the other. In the attack, `families` has every table that omits a few of k binary variables, and `follow_up` has the table of all k. The export has 0.9 floors, of which these rounds have 0.468.

| Variables | Omitted | Floors obtained | Deviation at m = 10 |
|---|---|---|---|
| 12 | 3 | 1.03 | 9.9 |
| 10 | 2 | 0.91 | 10.5 |
| 8 | 2 | 0.78 | 11.3 |
| 6 | 1 | 0.66 | 12.3 |
| 4 | 1 | 0.57 | 13.3 |

These come from the deviations in real answers. By the formula alone, the best division of 0.468 among the table sizes, as several exports could make, gives 9.7 with 12 variables, 11.2 with 8, and 11.6 with 7 variables of three levels.
Only symmetric plans were searched, and the other rounds were not added.

| Option | Result |
|---|---|
| At most 8 variables in a table | Kept. The site refuses a larger table, and the plan proposes none. The shares still did not add up |
| Tables use half of their floor share | Kept afterwards. The best known plan then has 0.83 times the shares. [Contingency tables](contingency-tables.md) has the cost |
| Bound the change that keeps all margins, as the other rounds do | Additive, but a single table of k binary variables needs 2^k times the variance. Not built |
| Bound the change that adds one record | Additive among tables, but the maximum runs over every set of variables that another query could tabulate. Not built |
| Tables in one round only | A correction or a population supplies the second query. Not built |

## The delay after a population's count showed an exact count

The delay was proportional to the pass's duration divided by the exact row count of the source. A pass over a few records has a fixed duration, so the delay of a source with 5 records was a fifth longer than with 6, although
that source fails its gate. A refused count is computed again for each request, so a coordinator could average. The divisor is now four deviations of the count's noise, which is public and below any source that can pass.
The delay's deviation is therefore the pass's duration, times the number of the pass.

## Two floor shares for any number of strata

A stratum's total can have four times the precision of its share s. Records that move out of it in a part a of the change therefore give 4 a² s. A small count inside a stratum can grow within that stratum, which costs one share.
A small count outside all answered strata can take its records from two places, because the complement of each has passed the gate, and halves from two strata cost 2 s. A cell that crosses two strata costs s in each.
This is still an argument by cases. The case that was untested is now measured: three answered strata of two binary variables, whose fourth cell has 5 records. It keeps a deviation of 16.0, and 14.5 at a lifetime rho of 50.

## Checked without a finding

| Release | Check |
|---|---|
| Queries of 0.8.0 | One cohort's id, and the encodings and answers of its four summaries, two family rounds and three fits, are equal under both releases |
| Populations in the ledger | Read, with the existing tests of clones. Rounding cut points to float32 is monotone, so disjoint intervals stay disjoint. An export whose index a population took first is refused |
| Time terms | Read, with the existing tests of neighbours, gate and floor. The intercept's column is the largest integer, so its precision bounds theirs |
| Ordinal fits, products and harmonics | They change only which queries the coordinator sends, and the site's code for them is that of 0.8.0 |
| Tables' sensitivity and gate | Read, with the existing tests |
| OMOP | Read. No signed field comes from a patient's records, and each patient has one row. Equal records under another cut-off date or vocabulary are a new export, which gets fresh noise and pays for it |
| `describe` | Read. It opens no answer of a withheld site, and a graph with such a site loses all of its data checks |
| Webhooks | Read. A body has an event, names and a time |
| `site ledger --detail` | Read. The requester is the leader's unverified statement, has a bounded length, and is printed as text |

## Older gaps that remain

The hidden ties of a continuous variable and the family query that reaches 1.6 times its share stay among the known issues. Both are in the rules that set the noise of every valid query, so a stricter rule changes answers of version 4. No fix was tried.
