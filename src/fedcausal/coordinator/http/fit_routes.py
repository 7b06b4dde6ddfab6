"""The endpoints for fitted effects. Their results are read like any other effect."""

import logging
import statistics

import msgspec
from msgspec.structs import replace

from fedcausal.api import endpoints as api
from fedcausal.coordinator.fits.budgets import find_refreshed_sites, read_fit_budgets
from fedcausal.coordinator.http.graph_routes import resolve_graph
from fedcausal.coordinator.http.router import Consistency, Context, Router
from fedcausal.coordinator.state.commands.fits import SubmitFits
from fedcausal.coordinator.state.records import FitRecord
from fedcausal.coordinator.workers import messages
from fedcausal.effects.fit_messages import FitEstimate, FitRequest, FitStatus, describe_fit, summarize_fits
from fedcausal.effects.fit_records import Fit, encode_fit
from fedcausal.protocol.encoding import compute_digest
from fedcausal.protocol.errors import InputError, NotFoundError
from fedcausal.web import endpoints

logger = logging.getLogger(__name__)
router = Router()


@router.serve(endpoints.ESTIMATE_FIT, Consistency.QUORUM)
async def estimate_fit(context: Context, request: FitRequest) -> FitEstimate:
    return (await _plan_fits(context, await resolve_graph(context), request))[1]


@router.serve(endpoints.SUBMIT_FIT, Consistency.LEADER)
async def submit_fit(context: Context, request: FitRequest) -> FitEstimate:
    async with context.node.services.fit_lock:
        # An earlier attempt may have been committed under another leader.
        await context.confirm_quorum()
        graph = await resolve_graph(context)
        fits, estimate = await _plan_fits(context, graph, request)
        if estimate.share > request.max_share + 1e-9:
            raise InputError(
                f"the fit now needs a share of {estimate.share:g} of the yearly allowance, which exceeds "
                f"max_share={request.max_share:g}"
            )
        if new_fits := [
            fit for fit, item in zip(fits, estimate.fits, strict=True) if item.state == "planned"
        ]:
            contents = list(map(encode_fit, new_fits))
            records = (_build_record(context, graph, *item) for item in zip(new_fits, contents, strict=True))
            if write := context.write_request:
                # Two requests for fits on one graph do not overwrite each other.
                context.write_request = replace(write, path=f"{write.path}/{write.digest}")
            await context.commit(SubmitFits(tuple(records)), *contents)
            logger.info("fit submitted", extra={"caller": context.caller, "share": estimate.share})
    return replace(estimate, fits=tuple(_get_record(context, fit.plan.fit_id).status for fit in fits))


@router.serve(endpoints.LIST_FITS, Consistency.QUORUM)
async def list_fits(context: Context) -> list[FitStatus]:
    return [fit.status for fit in reversed(context.state.fits.values())]


@router.serve(endpoints.GET_FIT, Consistency.QUORUM)
async def get_fit(context: Context, request: api.StatusRequest) -> FitStatus:
    fit_id = context.path["fit_id"]
    await context.node.store.changes.wait_until(
        lambda: not _get_record(context, fit_id).is_active, request.wait
    )
    return _get_record(context, fit_id).status


def _get_record(context: Context, fit_id: str) -> FitRecord:
    if fit_id not in context.state.fits:
        raise NotFoundError(f"fit {fit_id!r} does not exist")
    return context.state.fits[fit_id]


async def _plan_fits(
    context: Context, graph: messages.GraphReference, request: FitRequest
) -> tuple[list[Fit], FitEstimate]:
    records = dict(context.state.fits)
    digests = context.state.list_fit_digests(graph.roster_version, includes_active=True)
    roster = await context.node.store.read_roster(graph.roster_version)
    budgets = await read_fit_budgets(context.node.services, roster)
    refreshed_sites = await find_refreshed_sites(context.node.services, roster, budgets)
    task = messages.PlanFits(replace(graph, fit_digests=digests), request, budgets, refreshed_sites)
    fits = msgspec.json.decode(await context.node.services.run_fit_task(task), type=list[Fit])
    statuses, paid_share = [], 0.0
    for fit in fits:
        record = records.get(fit_id := fit.plan.fit_id)
        if record and (record.status.state != "failed" or fit.result):
            statuses.append(record.status)
            continue
        statuses.append(describe_fit(fit))
        own_budgets = (budgets[name] for name in fit.plan.site_names if name in budgets)
        paid_share += min((budget.paid_shares.get(fit_id, 0.0) for budget in own_budgets), default=0.0)
    remaining_share = statistics.median([budget.remaining_share for budget in budgets.values()] or [0.0])
    return fits, summarize_fits(statuses, round(remaining_share, 4), refreshed_sites, paid_share)


def _build_record(context: Context, graph: messages.GraphReference, fit: Fit, content: bytes) -> FitRecord:
    cohort_ids: dict[str, list[str]] = {}
    for cohort in fit.plan.cohorts:
        cohort_ids.setdefault(cohort.site, []).append(cohort.cohort_id)
    return FitRecord(
        status=replace(describe_fit(fit, "running"), submitted_by=context.caller),
        digest=compute_digest(content),
        roster_digest=graph.roster.digest,
        cohort_ids=cohort_ids,
        site_timeout=context.state.get_search(graph.search_id).status.settings.site_timeout or None,
    )
