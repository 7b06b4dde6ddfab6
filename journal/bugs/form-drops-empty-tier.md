# The search form could not repeat official settings with an empty tier

Found by an independent test of the clients, by a model.

**Symptom.** With an empty tier in the official knowledge, an official search from the unchanged form ran as exploratory.

**Cause.** The form dropped every empty tier, and settings are official only if they are equal.

**Fix.** It keeps a tier that was empty when it was loaded. That has no cost.

**Test.** `test_form_keeps_an_empty_tier_of_loaded_knowledge` in `tests/web/test_interaction.py`.
