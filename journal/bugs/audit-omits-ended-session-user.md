# The audit trail omitted the user of an ended session

**Found by** an independent test, by a model.

**Symptom.** An expired or revoked session's token was recorded without an identity.

**Cause.** The session was deleted with its name.

**Fix.** The state keeps the users of the last 2,000 ended sessions.

**Test.** `test_user_of_an_expired_session_is_named_after_another_sign_in` in `tests/coordinator/test_sign_in.py`.
