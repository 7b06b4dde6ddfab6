# A directory shadowed a search id

**Found by** an independent test, by a model, as a suspicion.

**Symptom.** `graph show strict` read the directory `strict`, whatever the search `strict` held.

**Cause.** An existing path always took precedence.

**Fix.** With a credential, a bare directory name is also looked up as a search. It is refused if the graphs differ. A directory without a graph shadows nothing. If the cluster does not respond, the directory is read with a warning.

**Cost.** One request, and a few seconds in an outage. `./NAME` avoids both.

**Test.** `tests/client/test_graph_sources.py`.
