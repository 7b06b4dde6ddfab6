# Open: a saturated leader records healthy sites as offline

Found by a run of 500 sites on separate machines, by a model, after [the elections were fixed](../many-connections.md).

**Symptom.** The search was published in 112 s without an election, but the presence of 24 healthy sites changed. The second round stored about 10 answers a second.
Sites logged timeouts of their polls, and followers could not connect to the leader in time.

**Cause.** Not traced. A site whose poll times out sends it through a follower, which opens another connection to the leader and gave up after 2 s. Meanwhile the site's charges and small answers do not count as contact.

**Fix.** None yet. A follower's handshake may now take 8 s, which was not measured under that load. Counting charges needs care, because a steward's command also sends them while the service is down.

**Test.** `test_site_whose_charge_arrives_while_its_polls_time_out_is_connected` is an expected failure. It shows that gap, and not the overload.
