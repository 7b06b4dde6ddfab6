# The steward's history

## Problem

An independent fault test of 0.6.0, by a model, restored a site's whole directory from a backup. The replicas had no fault, and the checkpoint was current.

| The backup lacked | Result |
|---|---|
| A confirmed withdrawal | The site released 10 answers for rho 0.0885, and was in the next graph |
| `--exclude` and `--no-evidence` | The graph used the variable, and bundles had the answers |
| A released addition | The graph fell from 159,988 to 60,000 records without a notice |
| A correcting refresh | A separated pair became a false edge with 100% support |

Six open bugs let a site overspend after a restore of the cluster or a disk loss, and `enrol` moved a site to another cluster without asking. Each earlier fix
had added evidence inside the directory: a ledger marker, the checkpoint's inode and change time, copies of `site.json` among the cohorts, and a search for the
columns that a charged cohort id had lacked. A rollback of the directory takes all of that back too.

## Design

**One history.** Each command of the steward is a value (`site/lifecycle/commands.py`), and `apply_command` gives its effect on the configuration. A history is
the list of the commands' random ids with the resulting configuration, which includes a manifest of the cohorts. `site.json`, a checkpoint in the directory, the
steward's checkpoint and the coordinator each hold it.

**One comparison.** `merge_histories` reconciles any two copies, including the files of earlier releases. A copy whose entries are a subset adopts the other.
Otherwise they have forked, and are merged by section:

| Section that both sides decided | Result |
|---|---|
| Withdrawal | Withdrawn if either is |
| Approval | If they differ, a conflict. The stricter value of each option is the default of the next approval |
| Records | If they differ, a conflict. Both sets of frozen records are kept until the steward chooses |
| Checkpoint path | The local one |

**The coordinator enforces the order.** It replaces a history by compare-and-swap. An offer and a poll name the stored history that their process has merged. With
another one, the offer gets 409 and the poll no work. A process that lacks records does not poll, and its empty offer is ignored while another process does. So an
old copy beside the original changes nothing.

**Records return from the exports.** The manifest has each export's path, mapping file, omitted columns, and digests of its values and identifiers. A recovered
cohort must match them, and takes its old directory name, so recovery changes neither the history nor an id. While a cohort is missing, the site releases nothing.

**Spending** has three rules, stated in `site/service/replicated_ledger.py`. The new one is that no file proves anything after a restore of the cluster: a rolled-back
disk image equals the honest site of that time, bit for bit. Only a process that ran through the restore does. Otherwise the steward confirms. The coordinator
records that confirmation and no file does, so no backup can replay it.

## What the coordinator learns

It sees when a command ran, which it mostly saw before through the offer. A command appends one entry whatever the records are: a repeated `--add` with fewer
columns, which changes nothing, is recorded like any repeat. The copy is encrypted, and padded to a size computed from the dictionary and the numbers of commands
and cohorts. Without the steward, an addition returns only from its own, unmodified export, so whether the site returns by itself does not depend on the records.

Sizes and times for a dictionary of 300 variables, of which the site has 120 (median of 7, on a loaded machine):

| Cohorts | Commands | Compressed | Sealed | Read | Commit |
|---|---|---|---|---|---|
| 1 | 3 | 2.5 kB | 30 kB | 0.6 ms | 4 ms |
| 90 | 400 | 20 kB | 72 kB | 3 ms | 11 ms |
| 401, all different | 2,000 | 81 kB | 222 kB | 17 ms | 51 ms |
| 401, all equal | 2,000 | 46 kB | 222 kB | 17 ms | 48 ms |

The last two rows show why compression needs the padding.

Since [epochs](epochs.md), the padding no longer shows the number of additions, and a small `--add` is uploaded only with the next day's entry. The table is from before that change.
With 7 variables, nightly additions and yearly exports, the sealed copy has 94 kB on day 90, 296 kB on day 364, and 436 kB on the last day of the fifth year.

## Options that were not built

| Option | Why not |
|---|---|
| Store only a digest of the history, as the fault test proposed | It detects the rollback, but the steward must remember and repeat every later command |
| Replicate a log of commands, and replay a fork on top of it | An approval's defaults and an addition's disjointness check rest on the old state, so replaying them is a guess. The coordinator's storage would also grow with each command |
| Let the later timestamp win a fork | A restored machine may have a wrong clock, and the later command was still made without knowing the other |
| Serve the remaining cohorts, and list the missing ones as waiting, as 0.6.0 did for a lost `cohorts/` | A fault then changes the graph, and the planner needs cases for partial pools and merges |
| Trust a separate checkpoint after a cluster restore | It fails for a rollback of a whole virtual machine, a copied checkpoint and one that was moved while unmounted. The price of distrust is one command at each site that was stopped |
| Refuse `--secret` without `--checkpoint` | A site that lost both could not return, and a first enrolment with a prepared secret would break |

## What each part gains

| Part | Without it |
|---|---|
| The coordinator's copy | A directory with an old or lost checkpoint undoes commands |
| The checkpoint's copy | A restore of both the site and the cluster undoes them |
| Recovery from exports | Each rollback excludes the site until its steward acts. With it, the fault test's next graph is equal, and is published about 2 s after the restart |
| The manifest | A disk recovery costs a refresh after the study has gained 8 variables, and shows which additions were empty. These and related expected failures now pass |
| The total of all charges in the checkpoint | The steward must estimate what a restore lost |

## Wrong guesses

- The first version let a process without records read the replicated presence of its site before it sent an empty offer. Presence is recorded seconds late, so
  an old copy paused a search of the running original. The leader now decides, from the polls that it has seen.
- A site that could not charge the count of a new addition retried for ever, and left its earlier offer in place. It now sends an empty offer with the reason.
- The service checked a restored ledger in a request of its own, so a restore could fall between that check and the offer that confirms the ledger. It now checks
  the page that carries the offer's tag, which a restore changes.
- The service first recovered an addition from any export with its digest. A review, by a model, showed that with a nightly export that is overwritten, the site then
  returned by itself exactly if every lost night was empty. Likewise, the next empty `--add` took the place of a lost one.
- A `site.json` of release 0.4.0 shares no entry with any history, and so was merged like a new directory that repeats its exports. The same review showed that this
  put a replaced snapshot back into service. It is now a conflict.
- `site/` was expected to shrink. It grew from 4,886 to about 5,900 lines: the inference is gone, but merging, sealing, recovery and the readers of earlier formats are new.

## Limits

- A site that has lost its disk and its checkpoint cannot tell a coordinator that hides everything from a first enrolment with a prepared secret: its inputs are
  equal. `site recover` reports that it found nothing. `test_coordinator_that_hides_everything_gets_no_charge_from_a_wiped_site` is an expected failure.
- If the directory, the checkpoint and the cluster all go back, no copy of the later commands exists. `site confirm-spending` shows the last known ones.
- A running process is trusted after a restore even if it is a clone that missed the other copy's last charges, unless they share a checkpoint or it saw those charges at the coordinator.
- A site that goes back together with all replicas, and reaches them before any witness of the lost writes does, sees no rollback. Only its checkpoint then shows the lost charges.
- The history starts at the upgrade. A backup from release 0.4.0 or earlier has no write ids, so it conflicts with later commands instead of catching up.

## Tests

`tests/site/test_rolled_back_site.py` runs a replica and the service as processes. All its 20 cases fail on the code before this change. `test_history.py` checks the merge on
random forks of three copies, `test_cohort_recovery.py` the recovery, and `test_earlier_directories.py` and `tests/formats/` the migration.
