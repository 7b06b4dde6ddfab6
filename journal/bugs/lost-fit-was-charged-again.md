# A fit that a restore lost was charged again

**Found by** a model, while it fixed the account of the allowance.

**Symptom.** One of five sites missed the first round of a fit at 60%. After a restore, the repetition was admitted as paid, and then failed at every site for lack of allowance.

**Cause.** A round's queries depend on which sites counted in the earlier rounds. The site now answered, so all later queries were new.

**Fix.** If the ledgers are ahead of a fit, a round does not ask the sites that have not paid for it. A ledger cannot show a paid answer that came too late, so the round also tries without further sites, in up to 231 sets of ascending size, until its next queries are in the ledgers.

**Cost.** Each round reads the cached ledgers. Two late answers are always recovered among up to 21 sites, and one among 231. A round waits for a silent site that has paid for it, since all later queries would be new without it.
The fit is a new one, with its price, if a site has not connected since the restore, has left, or if an earlier release planned the lost one.

**Test.** `test_ledgers_show_the_site_that_a_round_of_a_lost_fit_lacked`, `test_ledgers_offer_every_pair_of_sites_whose_paid_answers_came_too_late`, and `restore_loses_fit_with_absent_site.py`.
