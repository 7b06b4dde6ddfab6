# A population's graph was unlabelled in the app and in two exports

**Found by** an independent test, by a model.

**Symptom.** Searches of two populations read alike in the menus and the list, and the CSV and DOT exports named none.

**Cause.** The labels used only the search's name.

**Fix.** A search's label names its population, in the header's menu on every page too. The CSV export of a population has one more column, and the DOT comment names it.

**Test.** `tests/export/test_population_label.py`.
