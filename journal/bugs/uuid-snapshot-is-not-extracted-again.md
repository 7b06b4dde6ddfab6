# Open: a PostgreSQL snapshot of 0.11.0 with UUID identifiers may not be recovered

**Found by** an independent test, by a model.

**Symptom.** `site recover` refuses a new extraction if the bytes of one UUID are printable, which is likely from about 250,000 patients.

**Cause.** Release 0.11.0 read such a UUID as text, so its hash differs from today's.

**Why it stays.** Reading it wrongly on request would be code for one old release. That release's `--save-export` file still recovers the snapshot, and a new `site snapshot` of the same records is free.

**Test.** None: it needs release 0.11.0.
