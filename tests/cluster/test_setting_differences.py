"""Nodes whose shared settings differ from those of the others."""

import pytest

from coengage.cli.joining import run_member
from coengage.cli.node_files import override_config
from coengage.core.errors import InvalidInputError
from coengage.core.identity import process_membership
from coengage.etcd.membership import Registration
from tests.cluster.test_joining import restore_process_membership  # noqa: F401
from tests.support.event_log import run_in_background


async def test_added_server_with_a_revoked_key_exits_before_it_joins(etcd, etcd_config, tmp_path):
    def create_config(key, **node):
        return override_config(etcd_config, security={"api_keys": {"admin": [key]}}, node=node)

    async def join_cluster(key, role="server"):
        config = create_config(key, name="added", data_directory=tmp_path / role, check_settings=True)
        await run_member(config, role, lambda _: process_membership.wait_until_joined())

    registration = Registration(etcd, create_config("revoked"), "server")
    registration.set_config(create_config("current"))
    async with run_in_background(registration.run()):
        await registration.is_registered.wait()
        with pytest.raises(ExceptionGroup) as raised:
            await join_cluster("revoked")
        assert raised.group_contains(InvalidInputError, match=r"differs .* in security\.api_keys:")
        await join_cluster("current")
        await join_cluster("unused", "worker")
        await join_cluster("changed by a rolling restart")
