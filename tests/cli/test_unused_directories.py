"""`up` deletes the files of the nodes that it no longer runs, but none that another cluster may use."""

import pytest

from coengage.cli.local_cluster.unused_directories import delete_unused_directories
from coengage.core.errors import InvalidInputError


@pytest.mark.parametrize("link_name", ["worker-1", "worker-1/files"])
def test_files_behind_a_link_are_not_deleted(tmp_path, link_name):
    (graph_path := tmp_path / "volume/files/shard").parent.mkdir(parents=True)
    graph_path.write_bytes(b"users")
    (link := tmp_path / "data" / link_name).parent.mkdir(parents=True)
    link.symlink_to(tmp_path / "volume")
    with pytest.raises(InvalidInputError, match=f"{link_name} is a symbolic link"):
        delete_unused_directories(tmp_path / "data", {"worker-0"})
    assert graph_path.read_bytes() == b"users"
