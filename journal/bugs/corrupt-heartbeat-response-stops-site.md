# A corrupt response to a heartbeat stopped the site

Found by reading the code, by a model.

**Symptom.** A response with invalid gzip ended the heartbeat thread with an error, and with it the site's service. The same response to the watch of a follower ended that thread.

**Cause.** Both ignored `httpx.TransportError`, of which `httpx.DecodingError` is no subclass.

**Fix.** They ignore every `httpx.RequestError`.

**Test.** `test_corrupt_response_to_a_heartbeat_is_ignored`.
