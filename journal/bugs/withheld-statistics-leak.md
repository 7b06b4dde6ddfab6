# `--no-evidence` leaked the statistics that it concealed

Known from the manual. An independent test of the clients, by a model, recovered six digits with 24 free reads.

**Causes.** A verdict compares the statistic with thresholds that the caller chooses, in a read or a free search. After a restore, reads followed the backup's consent.

**Fix.** A concealed pair has verdicts under a fixed set of thresholds and those of published graphs. A search with such a site and other thresholds than these or the official ones fails.
A site that is unconfirmed since a restore is concealed in every read.

**Cost.** While a site withholds its evidence, analysts cannot choose thresholds freely. A restored cluster's graphs lack statistics until the sites connect.

**What remains.** The fixed thresholds show a band; a graph without verdicts would be none. A replica that missed the steward's change and has no quorum serves the last graph with its statistics.
It cannot know of the change, and concealing every site would make the last graph differ from the published one in every outage.

**Tests.** `tests/coordinator/test_withheld_evidence.py`.
