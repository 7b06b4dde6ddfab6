# Signing in or out failed with a dead replica, and bad tokens had wrong messages

**Found by** an independent test of the web app, by a model.

**Symptom.** Sign out ended on the browser's error page. An open sign-in form reported an outage while two replicas were healthy, and also for a token with `€`. A credential file of `null` gave a script error.

**Cause.** Sign out reloaded the page. The members were known only after a sign-in. The token was not checked before it became a header.

**Fix.** Sign out discards the app within the page. The sign-in form reads the members from the page's content security policy. Tokens and files are checked first.

**Cost.** One more request before a sign-in.

**Test.** `tests/web/test_departures.py`.
