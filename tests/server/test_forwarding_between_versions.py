"""A server that has left its version, and lacks the current one, forwards its reads."""

from unittest.mock import Mock

import httpx
import pytest

from coengage.core.errors import UnavailableError
from coengage.roles.server.http.responses import get_json_response_head
from coengage.roles.server.reads.failover import ForwardedResponses
from coengage.roles.server.versions.state import ServingState
from tests.support.local_server import start_local_server


@pytest.mark.parametrize("target", ["/v1/recommendations?user_id=a", "/v1/similar-items?item_id=a"])
@pytest.mark.parametrize("initial_state", [ServingState(is_between_versions=True), ServingState(version=1)])
@pytest.mark.parametrize("has_peer", [True, False])
async def test_read_is_forwarded_once(tmp_path, target, initial_state, has_peer):
    """`ServingState(version=1)` has no lease, so the read waits for a switch to the refused version."""
    response = get_json_response_head() + b'6\r\n\r\n"peer"'
    read_peer = Mock(return_value=response, side_effect=None if has_peer else UnavailableError("no peer"))

    async def forward_batch(*_):
        return ForwardedResponses([read_peer()])

    async def forward_read(*_, is_bulk):
        yield read_peer()

    async def confirm_version():
        server._state.write(ServingState(is_between_versions=True))
        return False

    async with start_local_server(tmp_path) as server, httpx.AsyncClient(timeout=120, trust_env=False) as client:
        server._state.write(initial_state)
        server.router.retriever._confirm_version = confirm_version
        server.router.forwarder = Mock(forward_read=forward_read)
        server.batcher._responder._forwarder = Mock(forward_batch=forward_batch)
        result = await client.get(f"http://127.0.0.1:{server.port}{target}")
    assert result.json() == "peer" if has_peer else result.status_code == 503
    read_peer.assert_called_once()
