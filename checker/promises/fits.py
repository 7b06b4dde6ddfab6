"""P1, P4, P5 and P7 for fits: each lasts, costs its stated price, ends, and gives one true effect."""

import math
from collections import defaultdict
from collections.abc import Iterator, Sequence
from itertools import pairwise

import msgspec

from checker.exports import Exports
from checker.fit_load import FINAL_FIT_STATES, TRUE_EFFECTS
from checker.history import Exchange
from checker.observations import Observations
from checker.wire import Json
from fedcausal.api.site_messages import LedgerEntry

# From docs/privacy.md: for the fits on one year's exports, under the default budget.
_YEARLY_RHO, _YEARLY_FLOOR_SHARE = 0.02, 0.1
_EPOCHS_PER_YEAR = 4
_TOLERANCE = 1e-9
# In half-widths of the 95% interval. A valid interval misses by more with a probability below 1e-3.
_MAX_ERROR = 3.0
# In a failed fit's `detail`, if a request can continue it.
_RESUMABLE_TEXT = "the same request continues the fit"
# The causes in docs/effects.md, except the limit on retries: no injected fault lasts long enough to reach it.
_PERMITTED_FAILURE_PREFIXES = (
    "over a fifth of the sites cannot answer",
    "the fit did not converge",
    "no site released the sums",
)


def list_fit_reads(observations: Observations) -> dict[str, list[tuple[Exchange, Json]]]:
    """Return each fit's statuses, by its id and in the order of the requests."""
    reads = defaultdict(list)
    for exchange, _, content in observations.find_responses(r"/v1/(fits|fits/\w+|graphs/[^/]+/fits)"):
        for status in content if isinstance(content, list) else content.get("fits", [content]):
            if status["state"] != "planned" or exchange.method == "POST":
                reads[status["fit_id"]].append((exchange, status))
    return reads


def check_fit_statuses(observations: Observations) -> Iterator[str]:
    """A confirmed fit is in every later listing, loses no round, and keeps its final status."""
    fit_reads = list_fit_reads(observations)
    for exchange, _, listing in observations.find_responses(r"/v1/fits()"):
        confirmed_ids = {key for key, reads in fit_reads.items() if reads[0][0].end < exchange.start}
        if lost_ids := confirmed_ids - {status["fit_id"] for status in listing}:
            yield f"confirmed fits {sorted(lost_ids)} are not in {exchange}"
    for exchange, fit_id in observations.find_exchanges(r"/v1/fits/(\w+)"):
        if exchange.status == 404 and fit_id in fit_reads and fit_reads[fit_id][0][0].end < exchange.start:
            yield f"confirmed fit {fit_id} is not found in {exchange}"
    for fit_id, reads in fit_reads.items():
        # One analyst sends these requests, one after another.
        statuses = [read for read in reads if read[0].method == "GET"]
        for (earlier_read, earlier), (later_read, later) in pairwise(statuses):
            if later["round_count"] < earlier["round_count"] or (
                earlier["state"] in FINAL_FIT_STATES
                and later != earlier
                and not _may_be_resumed(observations, earlier, earlier_read.start, later_read.end)
            ):
                yield f"fit {fit_id} was {earlier} in {earlier_read}, but {later} in {later_read}"


def _may_be_resumed(observations: Observations, status: Json, start: float, end: float) -> bool:
    """Return whether an interrupted fit's question was submitted again between `start` and `end`."""
    if status["state"] != "failed" or _RESUMABLE_TEXT not in status["detail"]:
        return False
    return any(
        all(question[key] == status["question"][key] for key in ("exposure", "outcome"))
        for exchange, _ in observations.find_exchanges(r"/v1/graphs/([^/]+)/fits")
        if exchange.method == "POST" and start < exchange.end and exchange.start < end
        for question in observations.decode_json(exchange.request)["effects"]
    )


def check_fit_charges(
    observations: Observations, exports: Exports, site: str, entries: Sequence[LedgerEntry]
) -> Iterator[str]:
    """So no failure makes a cohort pay for a round twice, and no sequence of fits exceeds the allowance."""
    prices = {key: reads[-1][1]["rho"] for key, reads in list_fit_reads(observations).items()}
    fit_rhos: dict[tuple[str, str], float] = defaultdict(float)
    yearly_costs: dict[tuple[int, str, str], float] = defaultdict(float)
    for entry in entries:
        for charge in entry.charges:
            if charge.purpose == "fit" and entry.reservation:
                fit_id = "" if entry.requester is msgspec.UNSET else entry.requester.request_id
                fit_rhos[fit_id, charge.cohort_id] += charge.rho
                for group in exports.list_patient_groups(charge.cohort_id):
                    year = entry.reservation.epoch // _EPOCHS_PER_YEAR
                    yearly_costs[year, group, "rho"] += charge.rho
                    yearly_costs[year, group, "floor share"] += charge.floor_share
    for (fit_id, cohort_id), rho in fit_rhos.items():
        if rho > (price := prices.get(fit_id, 0.0)) + _TOLERANCE:
            yield f"cohort {cohort_id} of site {site} paid rho {rho} for fit {fit_id!r} of price {price}"
    for (year, group, unit), cost in yearly_costs.items():
        if cost > (_YEARLY_RHO if unit == "rho" else _YEARLY_FLOOR_SHARE) + _TOLERANCE:
            yield f"the {group} of site {site} paid {unit} {cost} for the fits of year {year}"


def check_fit_admissions(observations: Observations) -> Iterator[str]:
    """A site refuses the queries of a fit that was admitted beyond its allowance.

    A site that answered them instead would violate `check_fit_charges`.
    """
    for exchange, submission in observations.submissions:
        for refusal in submission.refusals:
            requester = observations.work_batches.get(refusal.batch_id, {}).get("requester") or {}
            if refusal.reason == "over_budget" and requester.get("kind") == "fit":
                fit_id = requester["request_id"]
                yield f"fit {fit_id} was admitted beyond the allowance: {exchange} says {refusal.detail!r}"


def check_fit_completion(observations: Observations) -> Iterator[str]:
    """Each fit ends as `finished`, or as `failed` with a permitted cause."""
    for fit_id, reads in list_fit_reads(observations).items():
        status = reads[-1][1]
        is_permitted_failure = status["state"] == "failed" and status["detail"].startswith(
            _PERMITTED_FAILURE_PREFIXES
        )
        if status["state"] != "finished" and not is_permitted_failure:
            yield f"fit {fit_id} is {status['state']} after every fault has ended: {status['detail']}"


def list_fitted_effects(observations: Observations) -> Iterator[tuple[Exchange, str, Json]]:
    """Yield each read effect that came from a fit, with the id of the graph that was asked."""
    for exchange, search_id, effects in observations.find_responses(r"/v1/graphs/([^/]+)/effects"):
        yield from ((exchange, search_id, effect) for effect in effects if effect["source"] == "fit")


def check_fitted_effects(observations: Observations) -> Iterator[str]:
    """An effect is near the truth, and a graph has at most one value of it for each fit of its question."""
    fit_counts: dict[tuple[str, str], int] = defaultdict(int)
    for (_, status), *_ in list_fit_reads(observations).values():
        fit_counts[status["question"]["exposure"], status["question"]["outcome"]] += 1
    estimates: dict[tuple[str, tuple[str, str]], set[float]] = defaultdict(set)
    for exchange, search_id, effect in list_fitted_effects(observations):
        pair, interval = (effect["exposure"], effect["outcome"]), effect["combined"]
        if interval["estimate"] in estimates[search_id, pair]:
            continue
        estimates[search_id, pair].add(interval["estimate"])
        if len(estimates[search_id, pair]) > fit_counts[pair]:
            yield f"{exchange} has more values of the effect of {pair} than its {fit_counts[pair]} fits"
        if _measure_error(interval, TRUE_EFFECTS[pair][1], "ratio" in effect["measure"]) > _MAX_ERROR:
            yield f"{exchange} gives {pair} the effect {interval}, but it is {TRUE_EFFECTS[pair][1]}"


def _measure_error(interval: Json, true_value: float, is_ratio: bool) -> float:
    """Return the estimate's distance from `true_value`, as a multiple of that from the bound on its side."""
    estimate = interval["estimate"]
    bound = interval["lower" if true_value < estimate else "upper"]
    if bound is None or (is_ratio and not bound):
        return 0.0
    if is_ratio:
        estimate, bound, true_value = map(math.log, (estimate, bound, true_value))
    return float((true_value - estimate) / (bound - estimate))
