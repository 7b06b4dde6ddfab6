# The checker reported two violations in a correct run of `new_year`

Found in a run of seed 9001 on 2 overloaded cores, and diagnosed from its history, by a model. The same seed on 4 cores had no violation.

**P4: a fit "of price 0.0".** A submission timed out at its client after 2.5 s, and was committed 9 s later, after that client's last listing. So the checker knew no price. The sites paid 0.004, which is the requested share of 0.2.
The workload now lists the fits again after the final search, and waits for them. The rule is unchanged.

**P10: "rests on last year's export".** The correcting steward froze the new year's export while the site was down, and then the export in service again, which cancelled the refresh.
That site stayed due, so the others [waited for it](../../docs/rosters.md#the-query-plan) during the year's first 14 days, as the graph's notes said.
The rule now accepts a previous export only if that steward cancelled the refresh, the site's offers are still due, and the graph states the waiting export. The recorded history then has no P10 violation, and the planted one is still detected.
