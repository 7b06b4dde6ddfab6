# Open: a session keeps the role of a removed group

**Found by** a review of the documents and the journal, by a model.

**Symptom.** A user whom the identity provider removes from a group keeps its role until the session ends.

**Cause.** The groups are read once, from the ID token of the sign-in.

**Fix.** None yet.

**Test.** None. The cluster has no input through which it could learn of the removal, so a test would have to presume the mechanism of a fix.
