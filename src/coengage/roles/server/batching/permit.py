"""The permit under which kernels respond without Python's checks.

See journal/decisions/requests/direct-responses.md.
"""

from coengage.core.clock import read_clock
from coengage.core.errors import UnavailableError
from coengage.jit.calls import get_machine_code
from coengage.jit.memory import allocate_array
from coengage.jit.types import Array, Bytes, UInt8
from coengage.roles.server.batching.permit_kernels import Outlet, Permit, is_valid
from coengage.roles.server.http.connection_group import ConnectionGroup
from coengage.roles.server.http.responses import REQUEST_ID_PREFIX
from coengage.roles.server.reads.retriever import Retriever
from coengage.roles.server.versions.state import ServingState, encode_state

_MAX_PERMIT_SECONDS = 0.25  # Bounds the age of the Date header, and the delay of the batcher's observations.
_ID_BUFFER_BYTES = 4 << 20


class PermitIssuer:
    def __init__(self, retriever: Retriever, clients: ConnectionGroup) -> None:
        self._retriever, self.state = retriever, ServingState()  # Of the latest permit.
        serving_state: Bytes = Array(UInt8, retriever.serving_state.memory)
        self._permit = Permit(serving_state=serving_state, timespec=allocate_array(int, 2))
        self.outlet = Outlet(
            permit=self._permit,
            poller=clients.sockets.poller,
            metrics=clients.metrics.row_array,
            request_id_prefix=Array(UInt8, REQUEST_ID_PREFIX),
            id_buffer=allocate_array(UInt8, _ID_BUFFER_BYTES),
        )

    def is_current(self) -> bool:
        return get_machine_code(is_valid)(self._permit)

    def renew_permit(self) -> bool:
        """Return False if reads need a confirmation of the version, or must be passed on or refused."""
        now, snapshot, permit = read_clock(), self._retriever.get_snapshot(None), self._permit
        if not snapshot:
            return False
        try:
            envelope = snapshot.create_http_envelope()
        except UnavailableError:
            return False
        freshness = snapshot.loaded.applied_at if envelope.pool_degraded else b""
        permitted_freshness, seconds = bytes(freshness), snapshot.get_valid_seconds(envelope)
        if seconds <= 0 or (envelope.pool_degraded and not snapshot.loaded.is_pool_degraded()):
            return False
        self.state, permit.deadline = snapshot.state, now + min(seconds, _MAX_PERMIT_SECONDS)
        permit.freshness, permit.permitted_freshness = Array(UInt8, freshness), Array(UInt8, permitted_freshness)
        permit.version, permit.is_stale, permit.is_degraded = envelope.version, envelope.stale, envelope.pool_degraded
        permit.permitted_state = Array(UInt8, encode_state(snapshot.state))
        snapshot.loaded.engine.set_local_envelope(envelope)
        return True
