# Searches that only waited for a site saturated the leader

Found by an independent test, by a model (`waiting_searches_saturate_leader.py`).

**Symptom.** With 100 searches that waited for one of 24 sites, the leader used 99% of a core, and a write took 1.4 s instead of 0.03 s.

**Cause.** Each search took a tenth of the event loop's time for its checks of the sites.

**Fix.** The interval between a search's checks is multiplied by the number of waiting searches and fits, up to 10 s. Official searches are counted separately, and paused ones follow the same rule. A search still continues as soon as its pending sites have answered.
In the script, a write takes 0.03 s and the leader uses 32% of a core.

**Cost.** With 100 waiting searches, one notices a site's failure or return up to 10 s later.

**Test.** `test_waiting_searches_use_a_tenth_of_the_loop_and_delay_no_official_one`.
