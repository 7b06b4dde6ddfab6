# Keeping the time of an answer from showing a cohort's size

## Problem

A pass over the records takes time in proportion to their number, and the coordinator sees when the charge arrives. It can also drop a batch or reject its charge, and time
any number of passes for free. The noisy count has a deviation of about 30 records, and the time should show no more than that. `fedcausal run` is timed, so an honest search must stay fast.

## Options

Only the last was built. The others were compared by arithmetic.

| Option | Verdict |
|---|---|
| Wait for the time of a public largest cohort | It hides the size completely, but every site becomes as slow as the slowest machine with the largest cohort |
| Release at the next multiple of a duration that follows from the noisy count and the query | This was the plan. It needs a model of each query's cost on an unknown machine, and costs half a step for each round. A coordinator can also tune a query until a pass ends at a step, where one record decides the outcome |
| Stretch the measured time by the noisy count over the exact one | It also stretches the fixed costs, which shows the exact count of a small cohort |
| Compute ahead | It works only for the rounds without parameters. We do it there as well |
| **A Gaussian delay, scaled by the measured time for one record** | It needs no cost model and has no step. It covers complete cases too, because it depends only on how much one record can change the time |

## Design

The deviation of the delay is `4 k s T / n`, where T is the pass's duration, n and s are the noisy count and its deviation, and k numbers the cohort's passes. The mean is three deviations.
Pass k then has 1 / (4 k)² of the count's information, and all passes together 0.103, however many there are. A stored answer takes no pass. `test_timing.py` measures that sum on simulated times.

The progress counter in a poll showed when a pass read its blocks. It now advances for two seconds after any activity, and during the delay.

## Measurements

These are single runs of `fedcausal run` on 3 cores, with compiled kernels. Each site has three passes.

| Noisy records of a site | Its passes, in seconds | Its delays, in seconds |
|---|---|---|
| 376 | 0.12 | 0.070 |
| 1,392 | 0.30 | 0.098 |
| 4,258 | 0.45 | 0.053 |
| 100,068 | 0.73 | 0.004 |
| 1,000,525 | 1.46 | Under 0.002 |

**A wrong guess:** T / n is not always the time for one record. A pass that compiled a kernel took 1.96 s for 1,361 records, and waited for 0.54 s. A first run compiles for a minute.
So the time for one record is limited to 4 ms, which allows a nanosecond for each sum of the largest valid query.

## Not covered

No attack was run against real times. With several threads, one record can add more than the average to the slowest thread. k starts again with the service, and a coordinator can stop the service
with an invalid ledger. The load of a pass can slow the site's polls.

## A record that slows its block

One record can slow its whole block. With 250 complete flags and 65,536 records, a record that lacks every flag widens their chunks from 1 bit to 2, and makes the pair counts intersect every pair.
It added 3 ms to the summaries' passes at b117a665, and 15 ms since they read the [stored form](stored-form.md). These are medians of 120 paired runs in one process; without that record each query differed by at most 0.3 ms.
The delay allows 0.1 ms for one record. By calculation its deviation is about 12 ms, against under 1 ms before that allowance.

Hiding that like a count would need a deviation of 1.8 s. But the effect does not grow with further records, so it shows no count, and the summaries get a second delay that hides one record.
Its deviation is 6 times a bound of 2 ns for each value of a block: 0.2 s in this case, with a mean of 0.6 s. The record's 15 ms then cost a rho of about 0.003, beside the export's 0.125.

The pair counts also visit only the words that have a missing value, if those are few. On a loaded machine, that took the record's effect from 36 ms to 29 ms of CPU time, and it removes the part that grows with the square of the variables.
