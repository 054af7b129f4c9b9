"""An export file is lost once no member of the cluster holds it."""

from unittest.mock import AsyncMock, Mock

import msgspec
import pytest

from coengage.cli import export
from coengage.client.failover import create_error
from coengage.core.errors import NoFileHolderError
from coengage.core.files import FileReference, compute_checksum
from coengage.etcd.membership import Members
from coengage.roles.server.app import version_routes
from coengage.transport.hedging import PeerError


@pytest.mark.parametrize(
    ("down_address", "error_type", "status"), [("holder:1", PeerError, 503), ("other:1", NoFileHolderError, 410)]
)
async def test_file_is_gone_unless_its_holder_may_return(monkeypatch, down_address, error_type, status):
    find_file = AsyncMock(return_value=(FileReference("build/file", 1, "", ("holder:1",)), None))
    members = Members([], [Mock(role="worker", address=down_address)])
    monkeypatch.setattr(version_routes, "_get_exported_files", lambda _: Mock(find_file=find_file))
    monkeypatch.setattr(version_routes, "read_members", AsyncMock(return_value=members))
    context = Mock(files=Mock(get=AsyncMock(side_effect=PeerError("connection refused"))))
    with pytest.raises(error_type) as raised:
        await version_routes.get_exported_file(context, "build/file", version_routes.ExportQuery(include_deleted=True))
    assert raised.value.to_problem().status == status


def test_download_waits_for_a_restarting_worker(tmp_path, monkeypatch):
    response = Mock(status=410, body=msgspec.json.encode(NoFileHolderError("the workers have left").to_problem()))
    error, file = create_error(response, "url"), FileReference("build/file", 4, compute_checksum([b"data"]), ())
    monkeypatch.setattr(export, "RETRY_INTERVAL", 0)
    export.download_file(Mock(send_request=Mock(side_effect=[error, error, b"data"])), tmp_path, file)
    assert (tmp_path / file.name).read_bytes() == b"data"
    monkeypatch.setattr(export, "WORKER_RESTART_TIMEOUT", 0)
    with pytest.raises(NoFileHolderError, match="the workers have left"):
        export.download_file(Mock(send_request=Mock(side_effect=error)), tmp_path, file)
