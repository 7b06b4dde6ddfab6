# The size of the history showed small additions

**Found by** an independent test, by a model (`history_size_shows_small_additions.py`).

**Symptom.** With 1,500 variables, 20 additions of one patient doubled the upload.

**Cause.** Each entry repeated the names of its absent columns, which exceeded zlib's window and the room for an entry.

**Fix.** They are a bit mask, and the room for an entry grows with the dictionary.

**Cost.** One byte for every 6 columns, for each addition that the padding has room for.

**Test.** `tests/site/test_history.py`.
