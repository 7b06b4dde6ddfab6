# A stored-only graph did not note a proposed dictionary

**Found by** an independent test, by a model (`tests/cases/core/long_history.py`, seeds 1 and 2).

**Symptom.** The official graph noted that it used the earlier dictionary. A stored-only graph of the same roster did not.

**Cause.** `Preparation.prepare_roster` returned a stored roster before the step that sets the note.

**Fix.** Both paths set it through one method, at no cost.

**Test.** `test_stored_only_graph_notes_the_proposal`.
