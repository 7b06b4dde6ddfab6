# An accepted submission was refused when it was sent again

Found by a review of the coordinator, by a model, and then reproduced.

**Symptom.** A search was accepted, `set-dictionary` removed one of its variables, and the same request then got a 400. A client that had lost the first response took the search for refused. The same held for a schedule.

**Cause.** The handlers checked the settings against the current dictionary, and a schedule's against the sites' current consent, before the state machine could recognize the repeat.

**Fix.** They skip those checks if the request's idempotency key has been applied, or the search exists. The command then has no effect, and refuses other settings. It has no cost.

**Test.** `test_accepted_request_is_accepted_again_after_its_variable_has_left_the_dictionary`.
