# A new dictionary made every nightly search fail

Found by an independent test of the coordinator, by a model.

**Symptom.** `set-dictionary` removed a variable of a schedule's tiers, and succeeded. Each scheduled search then failed.

**Cause.** A schedule was checked only against the dictionary of the time when it was set.

**Fix.** A dictionary is refused if it makes a valid schedule invalid. Dropping the name from the settings was rejected: after a rename, the official graph would silently lose that knowledge.
A manual submission with such settings was already refused at once.

**Cost.** The schedule must be changed first.

**Test.** `test_dictionary_that_would_fail_a_schedule_is_refused`.

A second independent test, by a model, cancelled an unfinished change of the official settings, which gave the schedule its failing settings again. The check now covers the settings that a cancellation could restore:
`test_earlier_settings_are_restorable_while_a_change_is_unfinished`.
