# Journal

Each file records one decision: the problem, the options with their numbers, and what failed. [bugs/](bugs/) has a note on each bug, named after its symptom.

Start with [the family method](family-method.md), [its queries](family-queries.md), [epochs](epochs.md), [the pinned plan](pinned-plan.md) and [fitted effects](fitted-effects.md).

| Entry | Subject |
|---|---|
| [adjustment-sets](adjustment-sets.md) | Adjustment sets on a graph that is not a complete PAG |
| [after-publication](after-publication.md) | Exports and readers fork from the search's worker; why `verify` is bound by the explanations |
| [altered-values](altered-values.md) | Values that an exporting tool has altered |
| [ambiguous-exports](ambiguous-exports.md) | Damaged exports that equal valid ones |
| [answer-timing](answer-timing.md) | Keeping the time of an answer from showing a cohort's size |
| [answer-versions](answer-versions.md) | Answer version 5, and what an upgrade costs a site |
| [audit-trail](audit-trail.md) | The audit trail |
| [baseline-hazard](baseline-hazard.md) | A piecewise baseline hazard |
| [baseline](baseline.md) | Baseline |
| [bias-bound](bias-bound.md) | One bias bound, and a kernel for large sets |
| [boot-gate](boot-gate.md) | The boot gate |
| [certificates](certificates.md) | Certificates and clocks |
| [challenges](challenges.md) | When another set doubts an edge, and when it separates a pair |
| [claims-and-noise](claims-and-noise.md) | What a graph may claim: marks, and the gap between `adjacent` and `separated` |
| [clinical-benchmark](clinical-benchmark.md) | A clinical generator and a fixed scorer |
| [clinical-effects](clinical-effects.md) | Signed effects in clinical units |
| [clocks-and-workers](clocks-and-workers.md) | Wrong clocks and stalled workers |
| [closed-sockets](closed-sockets.md) | A closed socket that reads another file |
| [cold-start](cold-start.md) | Starting a local cluster: imports and compilation |
| [compaction](compaction.md) | Compaction, garbage collection and repair |
| [compute-pool](compute-pool.md) | Searches on further machines |
| [contingency-tables](contingency-tables.md) | Contingency tables for discrete networks |
| [continual-release](continual-release.md) | Releasing nightly additions |
| [coordinator-process-model](coordinator-process-model.md) | Where the coordinator computes |
| [coordinator-speed](coordinator-speed.md) | The speed and memory of planning and searching |
| [coordinator-state](coordinator-state.md) | Keeping the replicated state small |
| [date-shapes](date-shapes.md) | Shapes of dates at sites that differ |
| [decided-tests](decided-tests.md) | Finding a decided test by key |
| [derivation-speed](derivation-speed.md) | The speed of the plan's two derivations, and work while the sites compute |
| [effect-tails](effect-tails.md) | Tails that a marginal invents, omits or suppresses |
| [end-to-end-speed](end-to-end-speed.md) | End-to-end speed |
| [epochs](epochs.md) | Epochs: five years of nightly graphs on one budget |
| [evidence-bundles](evidence-bundles.md) | Evidence bundles, explanations and exports |
| [failover](failover.md) | Continuing within 3 s of losing the leader |
| [false-edges-and-churn](false-edges-and-churn.md) | False edges, wrong marks and churn |
| [false-separations](false-separations.md) | When a separation is too doubtful to publish |
| [family-method](family-method.md) | The skeleton from family regressions |
| [family-pass-limit](family-pass-limit.md) | How near the family rounds are to their limit, and what did not help |
| [family-queries](family-queries.md) | The family query, and the other changes of answer version 4 |
| [family-tables](family-tables.md) | One table for a variable and its neighbours |
| [fault-campaign-of-0.10.0](fault-campaign-of-0.10.0.md) | Fault campaign of 0.10.0 |
| [fault-campaign-of-0.12.0](fault-campaign-of-0.12.0.md) | Fault campaign of 0.12.0 |
| [fault-campaign-of-0.2.0](fault-campaign-of-0.2.0.md) | The fault campaign before release 0.2.0 |
| [fault-campaign-of-0.3.0](fault-campaign-of-0.3.0.md) | The fault campaigns before release 0.3.0 |
| [fault-campaign-of-0.4.0](fault-campaign-of-0.4.0.md) | The fault campaign before release 0.4.0 |
| [fault-campaign-of-0.5.0](fault-campaign-of-0.5.0.md) | The fault campaign before release 0.5.0 |
| [fault-campaign-of-0.6.0](fault-campaign-of-0.6.0.md) | The fault campaign before release 0.6.0 |
| [fault-campaign-of-0.7.0](fault-campaign-of-0.7.0.md) | Fault campaign of 0.7.0 |
| [fault-campaign-of-0.8.0](fault-campaign-of-0.8.0.md) | Fault campaign of 0.8.0 |
| [fault-campaign-of-0.9.0](fault-campaign-of-0.9.0.md) | Fault campaign of 0.9.0 |
| [fitted-effects](fitted-effects.md) | Fitted effects |
| [frozen-format](frozen-format.md) | The format of a frozen cohort |
| [full-size-of-0.11.0](full-size-of-0.11.0.md) | Release 0.11.0 at full size and at its limits |
| [full-size-of-0.12.0](full-size-of-0.12.0.md) | Release 0.12.0 at full size, with downloads and reads |
| [full-size](full-size.md) | The first user's full size |
| [graph-layout](graph-layout.md) | Drawing 300 variables with hubs |
| [hard-cases](hard-cases.md) | Hard cases of the family method |
| [hidden-records](hidden-records.md) | How effects treat suppressed levels and unmasked missing values |
| [hidden-separators](hidden-separators.md) | False edges whose separating set is never tried |
| [independent-accuracy-check](independent-accuracy-check.md) | Accuracy on generators that the simulator does not share |
| [independent-site-generator](independent-site-generator.md) | False edges on a second generator of differing hospitals |
| [integer-gram](integer-gram.md) | The Gram pass in 16-bit integers |
| [kernel-cache](kernel-cache.md) | Compiled kernels shared by many processes |
| [keys-of-former-replicas](keys-of-former-replicas.md) | What a cut-off or removed replica can still do |
| [large-networks](large-networks.md) | 200 sites, 1,000 variables and 100 million rows |
| [ledger-protocol](ledger-protocol.md) | The ledger protocol |
| [local-cluster](local-cluster.md) | The local cluster's processes and ports |
| [many-connections](many-connections.md) | 500 sites without an election |
| [marks-from-sampled-orders](marks-from-sampled-orders.md) | Marks from sampled orders and paired tests |
| [mask-floor](mask-floor.md) | The noise floor for variables that are missing together, subgroups and profiles |
| [membership](membership.md) | Membership changes |
| [method-review-of-0.10.0](method-review-of-0.10.0.md) | An independent search for false claims from the method's changes |
| [misfit-allowance](misfit-allowance.md) | The misfit allowance |
| [missing-codes](missing-codes.md) | Undeclared codes for missing values |
| [missing-values](missing-values.md) | Missing values in the moment test |
| [moment-speed](moment-speed.md) | Speed of the site's pass and of the test kernel |
| [moment-test](moment-test.md) | The moment test: features, statistics and verdicts |
| [nightly-stability](nightly-stability.md) | A graph that changes only with the evidence |
| [noise-sampler](noise-sampler.md) | The noise sampler |
| [notifications-and-verifier](notifications-and-verifier.md) | The webhook's queue, the detached secret and the stored verifier |
| [null-rates-and-weak-effects](null-rates-and-weak-effects.md) | Null rejections above alpha, and weak edges |
| [old-clusters](old-clusters.md) | An empty replica in an old cluster, and the object store |
| [omop-extraction](omop-extraction.md) | One study file for OMOP databases |
| [order-sampling](order-sampling.md) | Sampling causal orders under a pairwise score |
| [order-search](order-search.md) | The order search |
| [own-log](own-log.md) | Why the replicated log is our own |
| [package-layout](package-layout.md) | Packages by job |
| [pair-flags](pair-flags.md) | Flags of a pair, beyond its own test |
| [pair-gate](pair-gate.md) | The count gate for pairs of variables |
| [performance-of-first-release](performance-of-first-release.md) | Performance of the first release |
| [pinned-plan](pinned-plan.md) | The pinned plan in the coordinator |
| [planned-search](planned-search.md) | A search under a committed plan |
| [plans-that-no-longer-fit](plans-that-no-longer-fit.md) | How tests use every answered plan, and when a plan is renewed |
| [pooled-speed](pooled-speed.md) | The pooled search on one core |
| [populations](populations.md) | Populations |
| [port-443](port-443.md) | Port 443 behind a stock proxy |
| [ported-cases](ported-cases.md) | Ports of the independent reproduction scripts |
| [privacy-review-of-0.9.0](privacy-review-of-0.9.0.md) | Privacy review of 0.9.0 |
| [privacy-review-of-answer-version-4](privacy-review-of-answer-version-4.md) | Privacy review of answer version 4 |
| [privacy-review-of-answer-version-5](privacy-review-of-answer-version-5.md) | Privacy review of answer version 5 |
| [promise-checker](promise-checker.md) | The promise checker |
| [published-explanations](published-explanations.md) | Explaining a graph once, and keeping the result |
| [query-kinds](query-kinds.md) | One object for each kind of query |
| [reading-exports](reading-exports.md) | Reading hospital exports |
| [record-source](record-source.md) | One interface for files and other sources |
| [repeated-patients](repeated-patients.md) | Recognizing repeated patients |
| [reserved-budget](reserved-budget.md) | A budget that searches cannot destroy |
| [restore](restore.md) | What a restored cluster may believe |
| [resumable-uploads](resumable-uploads.md) | Uploads on slow and shared links |
| [review-of-loosened-checks](review-of-loosened-checks.md) | Review of the checks that were loosened after a failing run |
| [accuracy-of-0.12.0](accuracy-of-0.12.0.md) | The accuracy of release 0.12.0, against earlier releases |
| [manual-review](manual-review.md) | Where the manual and the product disagreed |
| [reviews-of-0.7.0](reviews-of-0.7.0.md) | Independent reviews of release 0.7.0 |
| [rolling-upgrade](rolling-upgrade.md) | Upgrading one replica and one site at a time |
| [roster-life-cycle](roster-life-cycle.md) | Deciding when a site has failed |
| [row-level-selection](row-level-selection.md) | Which tests are repeated at row level |
| [row-level-speed](row-level-speed.md) | Speed of the row-level passes |
| [row-level-statistic](row-level-statistic.md) | Which statistic a row-level test releases |
| [score-intervals](score-intervals.md) | Odds ratios from score intervals |
| [search-against-oracles](search-against-oracles.md) | What exact oracles and the older tests found in the order search |
| [search-arrays](search-arrays.md) | The tests of all pairs as arrays |
| [search-cancellation](search-cancellation.md) | Edges that a common effect cancels |
| [search-colliders](search-colliders.md) | Deciding colliders |
| [search-hubs](search-hubs.md) | Hubs |
| [search-overlap](search-overlap.md) | One sound PAG over overlapping variable sets |
| [search-throughput](search-throughput.md) | Decided tests a second in a real search |
| [search-time](search-time.md) | The time of the order search, its tests and its report |
| [second-site](second-site.md) | When a dependence is specific to one site |
| [sensitivity-and-clipping](sensitivity-and-clipping.md) | Sensitivity of the Gram matrix |
| [separators](separators.md) | When a test may remove an edge, and when it gives a mark |
| [serving-analysts](serving-analysts.md) | Serving 200 analysts |
| [shared-answers](shared-answers.md) | Why answers are shared by tests |
| [shared-downloads](shared-downloads.md) | Downloads that cannot collapse the cluster |
| [sign-in](sign-in.md) | Roles, sessions and the institution's certificate |
| [simulator](simulator.md) | The simulator |
| [site-differences](site-differences.md) | Describing variables, and finding a site that differs |
| [site-failures](site-failures.md) | Dead sites, slow sites and lost variables |
| [site-history](site-history.md) | The steward's history |
| [site-passes](site-passes.md) | The snapshot and the passes of a large site, and its sample |
| [site-replication](site-replication.md) | Why an edge must replicate at the sites |
| [slow-replicas](slow-replicas.md) | One slow part must not stop writes |
| [sparse-variables](sparse-variables.md) | Noise on sparse variables |
| [steward-commands](steward-commands.md) | What a retraction names, and how a restriction is delivered |
| [storage-growth](storage-growth.md) | Years of nightly searches |
| [stored-form](stored-form.md) | A site's work before a search |
| [studies](studies.md) | Several studies on one cluster |
| [test-changes-of-0.8.0](test-changes-of-0.8.0.md) | Review of the test changes of release 0.8.0 |
| [test-changes-of-0.9.0](test-changes-of-0.9.0.md) | Audit of the test changes and the access code of 0.9.0 |
| [tests-without-power](tests-without-power.md) | Why such a pair is `never_observed`, and why 200 small sites confirm few edges |
| [unbiased-moments](unbiased-moments.md) | A norm bound that does not correlate independent causes |
| [unmodelled-terms](unmodelled-terms.md) | Wrong answers from terms that a family lacks |
| [user-mistakes](user-mistakes.md) | What a first use from the manual found |
| [verdict-ablations](verdict-ablations.md) | What each check and constant of the verdicts earns |
| [web-app](web-app.md) | The web app: what it may state, and how it survives a replica |
| [where-the-time-goes](where-the-time-goes.md) | Where the time goes, against the hardware's limits |
| [whole-run-timings](whole-run-timings.md) | Timings of the whole run, by release |
| [whole-studies](whole-studies.md) | The family method on whole studies |
| [witnessed-log-positions](witnessed-log-positions.md) | Sites and clients witness the log |
| [wrong-claims-that-remain](wrong-claims-that-remain.md) | Cancellations, unheld sets, scores and small studies: what no rule can fix |
| [yardsticks](yardsticks.md) | Yardsticks for dense and real data |
