"""The refusal of writes that bypass `Router.admit_request`, because they match the form of an earlier one."""

import dataclasses
from unittest.mock import Mock

import pytest

from coengage.core.errors import NotPrimaryError
from coengage.publication.site_role import SiteRole
from coengage.roles.server.routing.router import Router
from coengage.roles.server.versions.state import ServingState


def test_replaced_primary_refuses_a_repeated_write_before_its_upload():
    router = Router(*(Mock() for _ in dataclasses.fields(Router)))
    site = SiteRole("replaced", successor_url="https://successor:8400")
    router.retriever.serving_state.read.return_value = ServingState().replace_role(site)
    with pytest.raises(NotPrimaryError) as refusal:
        router._handle_write(Mock(), Mock(), Mock(), Mock(), 0)
    assert refusal.value.successor == site.successor_url
    router.ingest.submit_write.assert_not_called()
