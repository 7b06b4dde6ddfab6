# Open: a session keeps the role of a removed group

**Found by** a review of the documents and the journal, by a model.

**Symptom.** A user whom the identity provider removes from a group keeps its role until the session ends.

**Cause.** The groups are read once, from the ID token of the sign-in.

**Why it stays.** The provider tells the cluster nothing after the sign-in. Asking it again needs a refresh token for each session in the replicated state, or an endpoint for back-channel logout, which are both new features. The session's lifetime bounds the delay, and an admin can end a user's sessions at once.

**Test.** None. The cluster has no input through which it could learn of the removal, so a test would have to presume the mechanism of a fix.
