# Two faults of stored fits that remain open

Found by a model, while it fixed the suppressed levels and the account of the allowance.

**An earlier fit keeps its bias.** A fit of code version 3 counted suppressed levels as released ones. Its answers cannot be corrected, and it stays readable and free, so only a fit with a larger share replaces it. Widening its interval needs the marginals, which a graph of an earlier release does not read.
Test: `test_fit_of_code_version_3_is_not_shown_as_adjusted_for_a_suppressed_level`.

**A lost fit is not always free to repeat.** A round's queries depend on which sites answered the earlier ones. If a site missed only some rounds of a fit that a restore lost, it answers them in the repetition, and the later queries are new charges. A fix would take each round's sites from the ledgers.
Test: `test_lost_fit_in_which_a_site_missed_one_round_is_repeated_with_paid_queries`.
