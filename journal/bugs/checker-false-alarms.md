# The checker reported four violations in correct runs

Diagnosed from the histories by an independent test, by a model. P4 and P10 came from `new_year`, seed 9001, on 2 overloaded cores. The same seed on 4 cores had no violation.

**P4: a fit "of price 0.0".** A submission timed out at its client after 2.5 s, and was committed 9 s later, after that client's last listing. So the checker knew no price. The sites paid 0.004, which is the requested share of 0.2.
The workload now lists the fits again after the final search, and waits for them. The rule is unchanged.

**P10: "rests on last year's export".** The correcting steward froze the new year's export while the site was down, and then the export in service again, which cancelled the refresh.
That site stayed due, so the others [waited for it](../../docs/rosters.md#the-query-plan) during the year's first 14 days, as the graph's notes said.
The rule now accepts a previous export only if that steward cancelled the refresh, the site's offers are still due, and the graph states the waiting export. The recorded history then has no P10 violation, and the planted one is still detected. `tests/checker/test_next_exports.py` plants a violation for each condition.

**P5: the final search excluded a "withdrawn" site** (`combined`, seed 29101). The steward had approved again while the site's service was down. The search was submitted 0.4 s before the restarted service sent that approval.
The workload now waits for the approval, for at most the final search's `site_timeout`. The rule is unchanged, so an approval that never arrives is still a violation.

**P6: ten graphs differed from their reference** (`upgrade` from 0.11.0, seed 29104). Paid answers of version 4 stay in use, but the reference computed them with the noise of version 5.
The earlier release now computes the answers that a site gave before its upgrade, from the exports. With that, every graph of the recorded history equals its reference.
