"""`up` can't tell whether another cluster uses the target of an unused node's linked `files`."""

import pytest

from coengage.cli.local_cluster.unused_directories import delete_unused_directories
from coengage.core.errors import InvalidInputError


def test_linked_files_of_an_unused_node_are_refused_until_they_are_deleted(tmp_path):
    (graph_path := tmp_path / "volume/build/shard").parent.mkdir(parents=True)
    graph_path.write_bytes(b"users")
    (tmp_path / "volume/claim").write_bytes(b"claim")
    (link := tmp_path / "data/worker-1/files").parent.mkdir(parents=True)
    link.symlink_to(tmp_path / "volume")
    with pytest.raises(InvalidInputError, match="worker-1/files"):
        delete_unused_directories(tmp_path / "data", {"worker-0"})
    assert graph_path.read_bytes() == b"users"
    graph_path.unlink()
    delete_unused_directories(tmp_path / "data", {"worker-0"})
    assert link.is_symlink()
