# Late messages of a killed replica looked like a rollback of its memory

**Found by** an independent test of the coordinator, by a model.

**Symptom.** A proxy delayed all messages of a replica to both peers until it had been killed, and its successor had shaken hands. The successor logged a rollback, and stopped voting for about 3 s. No data was affected.

**Cause.** A replica learns the ids of its earlier processes only in each peer's first handshake. The peer can record a receipt of the predecessor afterwards.

**Fix.** Reports can arrive only on a peer's latest control connection. The handshake now names the process that opens a connection, and the peer lists that id
among its receipts, as a placeholder. The successor learns it in its first handshake. A placeholder proves no rollback, since the handshake itself may have been delayed.

Accepting every id until the successor's own control connection stands needs no new field, but would hide a rollback to a snapshot from a one-way partition.

**Cost.** One optional field in the handshake, which earlier releases ignore.

**Test.** `test_reports_that_arrive_after_their_senders_restart_are_no_rollback`.
