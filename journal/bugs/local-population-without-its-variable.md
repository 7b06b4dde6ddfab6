# `--where` crashed or hung if a site lacked its variable

**Found by** an independent test, by a model.

**Symptom.** `reference --where` ended with a `KeyError`, and `run --where` paused without end.

**Cause.** Only `site approve` checked that a site holds a population's variables.

**Fix.** Both commands refuse such a study before they start, and name the site and the variable.

**Test.** `test_population_variable_that_a_site_lacks_is_refused`.
