"""An export file is lost once no member of the cluster holds it."""

from unittest.mock import AsyncMock, Mock

import pytest

from coengage.core.files import FileReference
from coengage.etcd.membership import Members
from coengage.roles.server.app import version_routes
from coengage.roles.server.http.responses import HttpError
from coengage.transport.hedging import PeerError


@pytest.mark.parametrize(("down_address", "error_type"), [("holder:1", PeerError), ("other:1", HttpError)])
async def test_file_is_gone_unless_its_holder_may_return(monkeypatch, down_address, error_type):
    find_file = AsyncMock(return_value=(FileReference("build/file", 1, "", ("holder:1",)), None))
    members = Members([], [Mock(role="worker", address=down_address)])
    monkeypatch.setattr(version_routes, "_get_exported_files", lambda _: Mock(find_file=find_file))
    monkeypatch.setattr(version_routes, "read_members", AsyncMock(return_value=members))
    context = Mock(files=Mock(get=AsyncMock(side_effect=PeerError("connection refused"))))
    with pytest.raises(error_type):
        await version_routes.get_exported_file(context, "build/file", version_routes.ExportQuery(include_deleted=True))
