# A right-to-left ratio was displayed as its inverse

**Found by** an independent test of the web app, by a model.

**Symptom.** In sentences, effect titles and the printed dossier, the Hebrew name albumin/creatinine read as creatinine/albumin.

**Cause.** Each run of right-to-left letters was isolated on its own, also within a name that was isolated already.

**Fix.** An isolated name is one run. In other text, such as notes, a run continues across `/`, `-` and similar separators. The report's own sentences isolate their names.

**Cost.** None. A note that holds a name with a comma or a bracket still displays those parts from left to right, because stored notes do not mark their names.

**Test.** `tests/web/test_sentences.py`.
