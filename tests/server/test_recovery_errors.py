from unittest.mock import AsyncMock

from coengage.core.errors import UnavailableError
from coengage.roles.server.app.storage_outage import explain_refusal


async def test_outage_does_not_replace_the_cause_of_a_failed_recovery():
    error, find_cause = UnavailableError("the clocks differ"), AsyncMock(return_value="no quorum")
    refusals = [await explain_refusal(error, path, find_cause) for path in ("/v1/recover", "/v1/status")]
    assert [(refusal.status, str(refusal)) for refusal in refusals] == [
        (503, "the clocks differ. So far, no quorum"),
        (503, "no quorum"),
    ]
