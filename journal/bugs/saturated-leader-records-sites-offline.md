# A saturated leader recorded healthy sites as offline

Found by a run of 500 sites on separate machines, by a model, after [the elections were fixed](../many-connections.md).

**Symptom.** The search was published in 112 s without an election, but the presence of 24 healthy sites changed. The second round stored about 10 answers a second.
Sites logged timeouts of their polls, and followers could not connect to the leader in time.

**Cause.** The sites' clock ran at full speed while the loop's iterations were short, although a request on a new connection can need a hundred of them. Charges and small answers did not count as contact.
After a timeout, a site's heartbeats went through a follower, whose delay the leader cannot see. [The saturation had further causes](../many-connections.md#retries-that-kept-the-leader-saturated).

**Fix.** The clock ticks only once the loop has been idle, when no request can be waiting for it. A loop that is never idle counts a sixth of the time, so a dead site is still excluded.
A charge or a submission is contact. A steward's command can send a charge while the service is down, which extends one grace period. A site whose route is a follower sends its heartbeat to the leader too.

**Cost.** Under a load that never leaves the leader idle, a dead site's grace period lasts up to 2 minutes.

**Open.** With 30% of a core, a leader of 500 sites records none as offline, but its rounds can stall until it is replaced. No local run of the old code recorded a site as offline
unless the sites themselves were starved.

**Tests.** `test_site_whose_charge_arrives_while_its_polls_time_out_is_connected`, `test_loop_that_is_never_idle_counts_a_sixth_of_the_time_as_silence` and `test_heartbeat_reaches_the_leader_and_ends_the_forwarding_after_a_timeout`.

**Question for separate machines.** Does the fixed leader, with a whole machine, record any of 500 real sites as offline, and how long do the rounds take?
One run of commit 59975866 on 11 machines of 8 cores, without added delay: published after 78 s with all sites, no election and no site recorded as offline. The rounds took 27, 19 and 17 s.
