# The estimate's timer edited the form

**Found by** an independent test of the web app, by a model.

**Symptom.** A pause in typing cut a name in two, or moved the focus so that digits went to another field.

**Cause.** Reading the form committed typed text and focused an invalid field.

**Fix.** Reading changes nothing. Only a submission moves the focus.

**Cost.** None.

**Test.** `tests/web/test_interaction.py`.
