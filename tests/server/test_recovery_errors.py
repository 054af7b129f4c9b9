from unittest.mock import AsyncMock, Mock

import pytest

from coengage.core.errors import UnavailableError
from coengage.roles.server.processes.main_requests import MainProcessService


async def test_outage_does_not_replace_the_cause_of_a_failed_recovery():
    routes = Mock()
    routes.get_route().run_handler = AsyncMock(side_effect=UnavailableError("the clocks differ"))
    service = MainProcessService(routes, None, AsyncMock(return_value="no quorum"))
    with pytest.raises(UnavailableError, match="the clocks differ"):
        await service._run_handler(Mock(path="/v1/recover"))
    with pytest.raises(UnavailableError, match=r"^no quorum$"):
        await service._run_handler(Mock(path="/v1/status"))
