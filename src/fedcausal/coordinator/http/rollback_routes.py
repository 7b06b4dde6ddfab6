"""The endpoints that report and accept a loss of confirmed writes.

Signatures authorize both, because the lost writes may have issued the caller's token or revoked another.
"""

import asyncio
import logging
from collections.abc import Sequence

from fedcausal.api import endpoints as api
from fedcausal.coordinator.http.authentication import authenticate_caller, find_caller
from fedcausal.coordinator.http.router import Consistency, Context, Router
from fedcausal.coordinator.node import Node
from fedcausal.coordinator.state.commands.rollbacks import AcceptRollback, RecordWitnessReport
from fedcausal.coordinator.state.log_history import describe_rollback, needs_report, select_lost_events
from fedcausal.protocol.errors import AuthorizationError
from fedcausal.protocol.log_position import (
    LogPosition,
    SearchEvent,
    SearchReceipt,
    WitnessReport,
    WitnessReportOutcome,
)
from fedcausal.transport.credentials import verify_authority_signature
from fedcausal.transport.statements import verify_statement
from fedcausal.transport.witness import MAX_RECEIPT_BYTES

logger = logging.getLogger(__name__)
router = Router()


@router.serve(api.REPORT_POSITION, Consistency.LEADER, 2 * MAX_RECEIPT_BYTES, is_routine=True)
async def report_position(context: Context, report: WitnessReport) -> WitnessReportOutcome:
    node = context.node
    await context.confirm_quorum()
    caller = find_caller(context.state, context.token_hash)
    witness = caller.name if caller and not caller.is_expired else ""
    position = _verify_position(node, report.position, has_token=bool(witness))
    if position is None:
        authenticate_caller(context.state, context.token_hash)
    receipts = report.search_receipts if witness else ()
    events = await asyncio.to_thread(_verify_receipts, receipts, node.authority_pem)
    events = select_lost_events(context.state, events)
    if events or needs_report(context.state.log, position):
        await node.get_leader().writer.commit(RecordWitnessReport(witness, position, tuple(events)))
        if rollback := context.state.log.rollback:
            logger.warning("rollback detected", extra={"detail": describe_rollback(rollback)})
    return WitnessReportOutcome(is_position_obsolete=position is None)


def _verify_position(node: Node, statement: str, has_token: bool) -> LogPosition | None:
    """Return None if no trusted replica signed the position, or if it precedes a recorded restore."""
    if (verified := verify_statement(statement, LogPosition, node.authority_pem)) is None:
        return None
    (position, signer), history, status = verified, node.store.state.log, node.store.log.get_status()
    if signer.generation < node.certificates.generation or position.generation < history.generation:
        return None
    if signer.generation == node.certificates.generation and signer.replica_id in status.removed_members:
        # The key may have leaked, but only its signature shows what a forced removal has lost.
        trusted_ids = set(status.forced_removals).difference(history.distrusted_replicas)
        return position if has_token and signer.replica_id in trusted_ids else None
    return position


def _verify_receipts(statements: Sequence[str], authority_pem: str) -> list[SearchEvent]:
    receipts = (verify_statement(statement, SearchReceipt, authority_pem) for statement in statements)
    return [event for receipt, _ in filter(None, receipts) for event in receipt.events]


@router.serve(api.ACCEPT_ROLLBACK, Consistency.LEADER)
async def accept_rollback(context: Context, request: api.RollbackAcceptance) -> None:
    node, signature = context.node, bytes.fromhex(request.signature)
    if not verify_authority_signature(node.authority_pem, signature, request.encode_statement()):
        raise AuthorizationError(
            "accepting a rollback needs the signature of the cluster's authority; "
            "run `fedcausal cluster accept-rollback` on the machine that has authority.json"
        )
    context.audit.identity = request.admin_name
    removed_ids = node.store.log.get_status().removed_members
    await node.get_leader().writer.commit(
        AcceptRollback(
            request.rollback_id, request.admin_name, request.token_hash, request.keeps_tokens, removed_ids
        ),
        audit_entry=context.audit.build_entry(),
    )
    logger.warning("rollback accepted", extra={"caller": request.admin_name})
