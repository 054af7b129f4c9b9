"""Storage clusters whose directories can start at other paths and ports, as those of `up` do."""

import contextlib
import tempfile

import pytest
from click.testing import CliRunner

from coengage.cli import declare
from coengage.core.directory_owner import read_owner
from coengage.core.errors import InvalidInputError
from tests.support.cluster_storage import StorageCluster
from tests.support.waiting import wait_until


@contextlib.contextmanager
def run_storage(directory, node_count=1, **values):
    """Yield once every node has joined."""

    def has_joined():
        owners = [read_owner(cluster.get_data_directory(index)) for index in range(node_count)]
        return all(owner and owner.path and not owner.original_id for owner in owners)

    with tempfile.TemporaryDirectory(dir="/tmp") as sockets:  # A socket's path must be short.
        values["cluster"] = {"etcd_socket_directory": sockets}
        with StorageCluster(directory, node_count, values) as cluster:
            wait_until(has_joined, "the owner files", 60)
            yield cluster


def check_refusal(directory, message, **values):
    """Assert that the supervisor or a node exits with `message`."""
    with pytest.raises((AssertionError, InvalidInputError), match=message), run_storage(directory, **values):
        pass


def run_declare(*arguments):
    result = CliRunner().invoke(declare.command, list(map(str, arguments)), catch_exceptions=False)
    assert result.exit_code == 0, result.output


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}
