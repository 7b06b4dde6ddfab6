# A burst of graph reads deposed the leader

**Symptom.** With 600 variables, 200 simultaneous reads of the 20 MB graph delayed writes by 13.8 s, added 6.6 GB to the leader's memory and caused an election.

**Cause.** Each request encoded its own copy of the response, and wrote all of it in one step of the event loop. TLS encrypts and buffers a write at once, and consensus runs on the same loop.

**Fix.** The response is encoded once for all readers. Every response to an analyst of over 128 KiB is sent in chunks, at most 8 in one iteration of the loop over all connections.
It is compressed once, in a thread, for clients that accept gzip. A slot is not held during a write, so a client that stops reading delays nobody.

[Serving analysts](../serving-analysts.md) later added the ETag, the pages of separated pairs, and compression in the Python client. A site still decompresses nothing.

**Test.** `tests/coordinator/test_large_responses.py`.
