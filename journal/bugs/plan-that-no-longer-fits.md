# A plan that no longer fitted dropped paid answers, and weaker tests confirmed edges

Found by independent tests, by a model.

**Symptom.** After ordinary histories the cluster published false edges with full support, where a new run on the same records had none.

| Script | History | Cause |
|---|---|---|
| `dictionary_change_discards_plan_answers.py`, `dictionary_fallback_loses_plan.py`, `dictionary_switch_plans_forever.py` | A variable is removed, or a search returns to the dictionary in service | A plan with one unknown variable was discarded whole, with its base |
| `rejoined_site_loses_plan_answers.py` | A site rejoins after two new plans | Its plan had been deleted |
| `withdrawal_discards_other_sites_families.py`, `variable_subset_false_edges.py` | A variable becomes hidden | Each regression with a hidden member was dropped, with its measured product |
| `later_tiers_discard_families.py` | Tiers are added | New orders were sampled, and each family with a later member was dropped |
| `unrefreshed_site_loses_its_families.py` | The other sites get a new plan | An earlier plan's regression could only stand in for one of the newest |
| `extended_plan_confirms_one_site_artefact.py` | Only one site answers an extension | Its family test replaced the moment test of all sites |
| `staggered_refreshes_keep_old_plan.py`, `population_plan_is_never_renewed.py` | Refreshes on several days | An export stopped counting towards a new plan once it had answered the old one |
| `retracted_export_still_shapes_graph.py` | A correction | It answered the plan of the wrong export |
| `redefined_event_keeps_old_plan.py` | A binary variable becomes an event | Plans were compared without their declarations |

**Fix.** Tests use every answered round, a test of few sites cannot replace the moments, and a plan ages. [Plans that no longer fit](../plans-that-no-longer-fit.md) has the design.
The notes and `outside_contributors` compare cohorts, not site names.

**Cost.** Plans are renewed more often, so more rosters hold several. A search samples new orders if the sites of a fifth of the plan's records have left. A departed site's plan is kept for its return.

**Test.** `tests/discovery/test_plan_histories.py`; `test_steps.py`, `test_plans.py`, `test_pending_dictionary.py`, `test_population_plans.py` and `test_redefined_variables.py` in `tests/coordinator/`.
