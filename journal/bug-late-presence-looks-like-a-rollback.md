# Late messages of a killed replica looked like a rollback of its memory

**Found by** an independent test of the coordinator, by a model.

**Symptom.** A proxy delayed all messages of a replica to both peers until it had been killed, and its successor had shaken hands. The successor logged a rollback, and stopped voting for about 3 s. No data was affected.

**Cause.** A replica learns the ids of its earlier processes only in each peer's first handshake. The peer can record a receipt of the predecessor afterwards.

**Open.** No fix was tried, and there is no test. The error is on the safe side, and accepting later ids must not hide a real rollback.
