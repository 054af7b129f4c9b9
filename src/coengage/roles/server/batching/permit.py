"""The permit under which kernels respond without Python's checks.

See journal/decisions/requests/direct-responses.md.
"""

from coengage.core.clock import read_clock
from coengage.core.errors import UnavailableError
from coengage.jit.memory import allocate_array
from coengage.jit.types import Array, UInt8
from coengage.roles.server.batching.permit_kernels import Outlet, Permit
from coengage.roles.server.http.connection_group import ConnectionGroup
from coengage.roles.server.http.responses import REQUEST_ID_PREFIX
from coengage.roles.server.reads.retriever import Retriever
from coengage.roles.server.versions.state import ServingState, encode_state

_MAX_PERMIT_SECONDS = 0.25  # Bounds the age of the Date header, and the delay of the batcher's observations.
_MAX_FLAGGED_SECONDS = 0.002  # Bounds the time for which responses keep a flag whose cause has ended.
_ID_BUFFER_BYTES = 4 << 20


class PermitIssuer:
    def __init__(self, retriever: Retriever, clients: ConnectionGroup) -> None:
        self._retriever, self._serving_memory = retriever, retriever.serving_state.memory
        self.state, self._encoded_state, self._deadline = ServingState(), b"", 0.0  # Of the latest permit.
        self._permit = Permit(serving_state=Array(UInt8, self._serving_memory), timespec=allocate_array(int, 2))
        self.outlet = Outlet(
            permit=self._permit,
            poller=clients.sockets.poller,
            metrics=clients.metrics.row_array,
            request_id_prefix=Array(UInt8, REQUEST_ID_PREFIX),
            id_buffer=allocate_array(UInt8, _ID_BUFFER_BYTES),
        )

    def is_current(self) -> bool:
        return read_clock() < self._deadline and self._serving_memory[:] == self._encoded_state

    def renew_permit(self) -> bool:
        """Return False if reads need a confirmation of the version, or must be passed on or refused."""
        now, snapshot, permit = read_clock(), self._retriever.get_snapshot(None), self._permit
        if not snapshot:
            return False
        try:
            envelope = snapshot.create_http_envelope()
        except UnavailableError:
            return False
        if (seconds := snapshot.get_valid_seconds(envelope)) <= 0:
            return False
        self.state, self._encoded_state = snapshot.state, encode_state(snapshot.state)
        max_seconds = _MAX_FLAGGED_SECONDS if envelope.pool_degraded else _MAX_PERMIT_SECONDS
        permit.deadline = self._deadline = now + min(seconds, max_seconds)
        permit.version, permit.is_stale, permit.is_degraded = envelope.version, envelope.stale, envelope.pool_degraded
        permit.permitted_state = Array(UInt8, self._encoded_state)
        snapshot.loaded.engine.set_local_envelope(envelope)
        return True
