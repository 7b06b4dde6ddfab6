# The promise checker

## Problem

Each package tested its own faults with its own idea of correct. Nothing compared what one analyst read with what
another had been told, or what a site sent with what it had been charged, across crashes. The checker was written
without editing the product, from its promises and wire formats.

## Where to record

| Option | Verdict |
|---|---|
| A TLS proxy in front of the replicas | Not built. A follower's redirect names the leader's real URL, so traffic would bypass it, and it cannot see what a site tried to send to a dead replica. |
| A wrapper around `Connection` | Not built. It sees one result after all retries, and so hides the failed reads that P5 is about. |
| A patch of `httpx.HTTPTransport` in the site's process, and the checker's own client for analysts | Chosen. Every attempt is on disk before it is sent, and every response before the site acts on it. "Charge confirmed before release" then compares two times from one clock. |

The patch has a cost. When the product began to stream responses, the recorder had already consumed the stream, every
site crashed at its first request, and a whole campaign waited out a 300 s start timeout. The recorder now returns a new
stream, and a history without a used site's answers is itself a violation.

## What "a running replica" means

A health probe would excuse a replica that hangs. The injector's log does not exist when faults come from outside. So each
replica's process writes a heartbeat every 0.1 s. A failed read counts when it lies inside unbroken heartbeats of a process
that has already responded once, and that replica has served a graph (or one is sealed) since it last lost its disk.
Excused reads are counted beside the served ones: of 250,000 in the `mixed` runs, 45,000 met a stopped replica and 92,000
one without a graph yet, which includes every read before the first publication.

## Wrong guesses about coverage

- **Thirty seconds of faults would cover reads of a published graph.** The first search published after 35 s, and 19
  reads were served. Faults now continue for 25 s after the first graph: about 575 served reads a run.
- **More faults test more.** At one a second on a busy machine, the first search took 69 and 88 s and little else
  happened. A third of the seeds keep that rate, and the others have gaps of 1.6 and 2.5 s.
- **Retries would exercise P8 by themselves.** The coordinator never asks again for an answer that it has stored, so a
  wiped site is not asked. A site now crashes between recording a submission and sending it, and may return wiped.
- **Any study asks row-level queries.** Seed 0 went from about 100 to 0 when the search became thriftier, and the checks of
  tables passed on nothing. Two planted triangles with a weak edge brought back 19 tables, and the test asserts
  that there are some. The triangle of continuous variables caused no regression in that run. The campaign below
  predates the triangles, and had about 16 row-level answers a run.
- **A fixture is recorded once.** Each pytest-xdist worker records its own, so the run and the planted violations are one test.

## Does it catch anything?

Besides 32 edits of a real history, six bugs were planted in two copies of the product:

| Bugs | Runs | Reported |
|---|---|---|
| Reads skip the quorum barrier; the quorum of sites is never checked | 2 | P1, P2 and P5 in both |
| Fresh noise for each computation; no comparison with the charged answer; no count gate; no budget limit | 1 | P3, P4, P5, P6 and P8 |

## P7 needs a threshold

Some false edges occur by chance, so "no false edge" cannot be the rule. The limit, an effect credibly above 0.02, was
fixed before any run. It flagged 4 of 197 runs, and was not moved. The planted variables, which pooling would link,
never gained such an edge. In each of the three flagged studies that the reference reproduced, a true edge next to the false one is missing:

| Seed | False edge | Missed edge | Of 18 settings, with shifts | Without shifts |
|---|---|---|---|---|
| 55 | `category_02` - `condition_09` | `condition_09` - `lab_04` | 18 | 0 |
| 63 | `lab_09` - `stage_04` | `lab_07` - `stage_04` | 3 | 0 |
| 154 | `age` - `condition_05` | `condition_05` - `lab_08` | 6 | 0 |
| 62 | `condition_05` - `lab_08` | `category_04` - `condition_05` | 0 (it needs another roster) | 0 |

The settings are three values each of `alpha` and `min_effect`, with and without the site that has a tight budget. The product was commit
0e0131e and the study that of commit 1f8f216. So shifts did not create a dependence; they appear to have cost the power to keep a true edge.

## Other findings

- The local cluster took ports from 20000 to 32000 as "below the ephemeral range". On hosts whose range is 16384 to 32767,
  4 of 275 clusters failed to start.
- Failover was first timed until the analyst saw the result, which added the analyst's own 2.5 s timeout on a paused leader
  (worst 3.8 s). It is now timed by the publication's own timestamp. After a pause the times cluster at 1.2, 2.2 and 3.2 s.
  The likely cause of the last is the sites' 2 s response timeout, when the search needs a new answer; that was not confirmed.
