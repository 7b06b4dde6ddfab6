"""The endpoints that serve a replica's copy of the audit trail."""

from fedcausal.api.audit import COPY_AUDIT_BLOCKS, LIST_AUDIT_BLOCKS, BlockPage, BlockRequest, CopyRequest
from fedcausal.coordinator.http.authentication import UnauthenticatedError
from fedcausal.coordinator.http.router import Consistency, Context, Router

router = Router()


@router.serve(LIST_AUDIT_BLOCKS, Consistency.QUORUM)
async def list_audit_blocks(context: Context, request: BlockRequest) -> BlockPage:
    await context.node.audit_trail.flush_entries()
    return await context.node.audit_trail.read_page(request)


@router.serve(COPY_AUDIT_BLOCKS, Consistency.LOCAL, is_routine=True)
async def copy_audit_blocks(context: Context, request: CopyRequest) -> BlockPage:
    if not context.node.replica_proofs.is_from_member(context.headers):
        raise UnauthenticatedError("the request is not signed by a member of the cluster")
    return await context.node.audit_trail.serve_peer(request)
