# The ledger protocol

## Problem

A site must charge each answer once, before its release, and never pass its budget, although it may crash, return
with an old or empty disk, or run twice. It does not trust the coordinator. These options were settled by argument
and by fault tests, not by timing.

## Order of the two commits

| Option | Consequence |
|---|---|
| Local first, then the replicas | A clone can win the compare-and-swap, and the loser holds a durable entry that is on no chain. It needs a pending state, a rebase, and a rule for whether the orphan counts |
| **Replicas first, then local, then release** | The local ledger is always a prefix of the chain. A crash in between is the same case as an old disk, which boot handles anyway |

## The digest in an entry is itself a release

The plan put each answer's digest in its entry. The entry reaches the coordinator before it is committed, and a noisy
count has a few million possible bodies, so its digest is inverted by enumeration. A coordinator could read counts from
entries that it then rejects, at no charge.

Hashing the signature would hide the body, but ties the ledger to one signing key. The entry now holds a commitment:
the hash of a secret salt and the body. The salt travels with the answer, so the coordinator can still match the two.

## Which charges compose in parallel

The first idea was a snapshot id in the site's configuration, copied into each entry. It undercounts: two clones, or one
site restored from a backup, can each add a different cohort under the same id, and nobody has compared those two cohorts.

The index is now derived from the ledger at each commit. A site reuses an index only if every cohort charged under it is in
its own current snapshot. Any doubt opens a new index, which composes sequentially. No code handles a new noise plan, variable
list or secret: each changes the cohort ids, and the rule does the rest. A randomized test compares the total with a sum
for each patient.

Since [epochs](epochs.md), the index is part of an export's reservation. The same clones are stopped by a refusal: a site adds no cohort to an index
that has a charged cohort which its manifest lacks.

## Entries under another key

After a lost secret, the chain has entries that the site cannot tell from forgeries. They count as spent, and never make
an answer free. A forgery can therefore only waste budget. That also gives key rotation without a rotation message: a new
invitation, a new secret, and the old spending carries over. Rotating the signing key alone would gain nothing, since it is
derived from the secret and stored nowhere else.

The prototype of epochs kept only the rho of such an entry. A new secret would then have started a second export in the same period, with a second floor. The entry
now keeps its reservation. A forged reservation must not become that of the site's own cohort, so its cohort ids get a prefix, and its price must be finite and not negative.

## Charges before the first offer

Under epochs, every offer depends on noisy counts that are charged first, and the replicas accept a charge only under a key that an offer has pinned.

| Option | Consequence |
|---|---|
| An empty offer first | A search that is waiting for the site can read it as `not_approved` |
| Let the first entry pin the key | An entry's command does not name its token, so one that is in flight during a rotation could pin the old key |
| **An offer that only pins the key** | One more command. Replicas of release 0.7.0 ignore the flag |

Those replicas also reject the new entries, which first made an upgraded site look unapproved. Their ledger pages state no entry format, so the site now sends them an approved
offer without cohorts, and they exclude it for its answer version.

The plan was to list each family query in the ledger, for a restored coordinator. Analysts can read ledgers, and a query's coefficients come from sites that may withhold their evidence, so no entry lists one.

## What the tests and the first integration found

| Fault | Fix |
|---|---|
| An answer that differed from its commitment was refused but stayed in the answer store, so the site refused for ever. Worse, an uncharged answer derived from it could have been charged later | A mismatch deletes the cohort's stored answers |
| Three clones at the edge of a budget of 0.09 spent 0.09000000000000001. The comparison had a tolerance of 2**-48, so that a plan that fills its budget exactly would fit | No tolerance. The noise already had a margin of 2**-30 for rounding, and the charge now carries it |
| One batch with an unknown query type made the whole poll response undecodable, and the site did no other work | Batches are decoded one by one, and a bad one is refused |
| One damaged byte in SQLite's schema raises `UnicodeDecodeError`, not `sqlite3.Error`, and the site crashed at every boot | Both count as damage; the file is set aside |
| A coordinator restored from a backup lacked charges that the site had, and would reject their answers. The site noticed only at its next compare-and-swap | A batch with nothing to charge reads the replicas' head, and missing entries are sent again. The offer is repeated too |

The progress signal first counted blocks read, which tells the row count to within one block. It is now a flag, which [stays set for two seconds](answer-timing.md).

## The audit of the executors

Checking sensitivities alone misses an exact value that bypasses the mechanism. The audit gives a neighbouring cohort the first
cohort's noisy sums: every exact sum must move within its bound, and the answer must not change by one byte. It found no fault in
the executors. It failed, as it should, on each of three planted ones: a Gram sensitivity 20% too low, a residual product
sensitivity 20% too low, and the exact row count added to an answer.

## A wrong guess about nightly searches

We expected nightly cohorts to drain the first cohort's budget, because each night's graph could select other row-level queries.
They do not: over 91 nights the most charged site stayed at 0.125. Noise gives a small cohort so little weight that the selection
hardly moves. Leaving a site out does move it. On `combined`, the most charged site reached 0.205 when each site missed 2% of
nights, and 0.255 at 5% (`experiments/nightly_budget.py` at commit 5bd2c7f). Four quarters at the last rate pass the default budget by 2%. The
remedy would be a selection that is more stable across rosters; a cap at the site would only turn the cost into exclusions.
