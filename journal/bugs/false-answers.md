# One site's false answers change the graph

Known from the manual's assumptions. It stays open.

**Symptom.** Three sites of 20,000 records make a weak edge `adjacent`. With a fourth that answers from 600,000 fabricated records without the dependence, it is `unresolved`, and has no flag.

**Cause.** A signature shows who sent an answer, not that the records behind it exist.

**Why detection is impossible.** Answers computed from fabricated records equal, byte for byte, those of an honest site that has such patients. Even a proof of correct computation would
accept them. Only an audit of the records at the site can tell.

**What limits the effect.** [A dependence at a minority of sites is no edge](artefacts-at-several-sites.md). In five other trials on three variables, one site failed to add an edge or to remove one,
and the pair was flagged `heterogeneous` or `site_specific`. That is no bound.

**Failed attempt: a cap on one site's weight,** measured by cutting the fourth site to the median size (10 seeds). The edge of 0.06 was `adjacent` in 10 runs with the cap, and in none without: 4 `unresolved`, and 6 separated.
But with four honest sites and an edge of 0.02, the cap left 5 of 10 `adjacent` instead of 10. Honest sites differ fiftyfold in size, so it would discard most of their records, and the graph would no longer match the pooled reference.

**Test.** `test_one_site_with_fabricated_records_does_not_remove_an_edge` is expected to fail.
