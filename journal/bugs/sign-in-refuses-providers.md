# Sign-in failed with some providers

**Found by** an independent test, by a model.

**Symptom.** An ID token with a private header parameter was refused, and a provider that allows one client credential refused the token request.

**Cause.** The library's strict header check was on, and `client_id` was in the form beside a Basic header.

**Fix.** Unknown parameters are ignored, and the client is named once. Only mock providers were tried.

**Test.** `tests/coordinator/test_sign_in.py`.
