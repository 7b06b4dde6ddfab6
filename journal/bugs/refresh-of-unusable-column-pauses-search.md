# A refresh made a search pause for a variable that no site can use

**Symptom.** The smallest of 8 sites took a refresh and stopped. The search paused until it returned, for a condition that was too rare at every site, before and afterwards.

**Cause.** A snapshot without answers counted as measuring every column that it offers. Additions and merges already followed the site's earlier answers.

**Fix.** One rule for all three: a column stays usable or unusable until an answer shows otherwise.

**Cost.** If a site begins to measure a variable with a refresh and fails before it answers, the graph lacks that variable, as the previous graph did, and its notes say so. An earlier test expected a pause there.
The coordinator has the same offers and answers in both cases, so it cannot pause in only one.

**Open.** A site that is down before its first answer about a column still pauses the search. Publishing instead gave a false edge when that site alone measured a confounder, so the pause stays until sites release their marginals on approval.

**Test.** `test_unusable_column_stays_unusable_after_a_refresh_until_an_answer_shows_otherwise`.
