import pytest

from tests.api.conformance import list_violations

SUCCESS = {"route": "POST /v1/nodes/remove", "status": 200, "is_valid": True, "body": ""}


@pytest.mark.parametrize(("status", "detail"), [(400, "worker-0 is running"), (503, "version 1, below min_version=2")])
def test_refusal_needs_a_valid_cause_and_route_needs_a_success(status, detail):
    refusal = SUCCESS | {"status": status, "body": detail}
    assert list_violations([SUCCESS, refusal]) == []
    assert list_violations([SUCCESS, wrong_refusal := refusal | {"body": "failed"}]) == [wrong_refusal]
    assert list_violations([refusal]) == [SUCCESS["route"]]
