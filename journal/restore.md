# What a restored cluster may believe

## Problem

A backup is the state at one moment, and the lost cluster went on. Four faults followed from trusting it:

| Fault | Cause |
|---|---|
| A site spent rho 0.33 of 0.25 | Running sites compared ledgers only at boot or before a release. One then lost its own copy |
| A withdrawn site was in new graphs | The backup held its approval and its answers, and the site was stopped |
| A site that had replaced its secret was locked out | Its earlier entries carry its earlier key, and only the pinned key was accepted |
| One search id served two graphs | A search that was running in the backup ran again, under another roster |

## Options

| Question | Option | Verdict |
|---|---|---|
| Ledger | Compare at each periodic offer | A window of 30 s. Kept as a second line |
| | **The poll response asks for the offer, and the ledger goes first** | The window is one poll. An approved offer then means "my ledger is replicated" |
| Ledger, both copies short | Accept the backup's copy | A silent refund |
| | **Refuse to start without a separate checkpoint** | Fails closed. Creating a checkpoint is the steward's explicit override, so no new command is needed |
| Withdrawal | The operator repeats it | The operator may never have seen it |
| | **Every site is unconfirmed until it sends an offer** | Also covers a later `--no-evidence`. The first search waits 30 s for a silent site (33 s against 5 s) |
| | Leave unconfirmed sites out of the quorum | Rejected: one early site alone would publish the official graph |
| Earlier keys | Accept any key from the site's token | A stolen token could then burn the budget |
| | Remember earlier keys | The backup does not know a key that came and went after it |
| | **The pinned key endorses the entry** | The leader checks it before the log, so the state machine is unchanged |
| Search ids | Resume under a derived id | Starts work, and charges, that nobody asked for |
| | **Fail the search and retire its id** | The id stays refused after the record expires |

`site withdraw` used to edit only `site.json`. It now sends the offer itself, built without opening a cohort, and fails with
what remains in use if the coordinator does not confirm it.

## What no restore can know

- The ids of searches submitted after the backup. Generated ids have a random part, and schedules skip what fell due since.
- Charges that are missing from the backup and from a site without a checkpoint, whose ledger is not visibly shorter.
- Revocations and rotations. So every token is [suspended](bugs/restore-revives-access.md).
- A later `--no-evidence`, until the site connects. Bundles and reports withhold every unconfirmed site. Reads of tests and
  explanations follow the backup's consent, because concealing all sites would change every decided test's display at once.
