# `--change-official` was ignored, or outlived its search

**Found by** independent tests of the core and of the web app, each by a model.

**Symptoms.** Repeating a demoted search's id with the option exited with 0 and changed nothing. A cancelled search left the official settings changed,
so that a search with the official graph's own settings ran as exploratory.

**Causes.** The check for a repeated id ignored the option. The change was recorded at submission, and nothing undid it.

**Fix.** The repeat is refused, and asks for a new id. The state keeps the settings that a search replaced, and returns to them, schedules included, once
no official graph and no unfinished official search has the new ones. Changing the settings only at publication was rejected, because
searches that are submitted meanwhile need them.

**Cost.** State format 4.

**Tests.** `tests/coordinator/test_search_commands.py`.

**A regression,** found by an independent test of this fix, by a model. A cancelled return to the graph's settings was not undone while an earlier change
still ran, and any later cancellation then undid it. A graph that such a search is about to replace no longer confirms its settings.
Test: `test_cancelled_return_to_the_graphs_settings_is_undone_at_once`.
