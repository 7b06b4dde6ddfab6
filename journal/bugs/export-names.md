# Exports had unreadable, altered or merged names

**Found by** independent tests of exports and clients, by a model.

**Symptom.** dagitty could not read a variable `node` or `constructor`. `dot` doubled backslashes in node names. `=sum` and `'=sum` became one name in CSV.

**Cause.** No reserved words were known. A DOT id was escaped like a label. The escape of formulas was not injective.

**Fix.** A reserved name gets an underscore. A DOT id keeps its backslashes, except before a quote, a newline or the end, where DOT cannot hold them. An escaped formula is escaped again. Each change has a warning.

**Cost.** These names differ from those in earlier exports.

**Test.** `tests/export/test_names.py`. The reserved names were tried in R's dagitty.
