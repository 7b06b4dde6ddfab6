# Two settings had no upper limit

**Found by** an independent test of the clients, by a model.

**Symptoms.** A `max_depth` of 2**64 gave HTTP 500, since MessagePack cannot encode it. `--site-timeout inf` wrote `null` into `graph.json`, which could not be read.

**Fix.** Both are refused by name, and any command that cannot be encoded is an input error. It costs nothing.

**Test.** `test_settings_that_cannot_be_stored_are_refused`.
