"""A storage node starts after a copy of its merged segments, also if it can't create a file in the old directory."""

import errno
import os
import tempfile

import pytest

from coengage.cli.node_directories import check_merged_location, list_stray_paths
from coengage.config import parse_config
from coengage.core.directory_owner import DirectoryOwner
from coengage.core.identity import ClusterIdentity


@pytest.mark.parametrize("error_number", [errno.ENOSPC, errno.EROFS])
def test_old_segments_are_kept_and_reported(tmp_path, monkeypatch, error_number):
    def create_file(**options):
        if options["dir"] == old_directory:
            raise OSError(error_number, os.strerror(error_number), str(old_directory / "probe"))
        return create_original_file(**options)

    old_directory, directory = tmp_path / "data/files/merged", tmp_path / "storage"
    for path in old_directory, directory:
        path.mkdir(parents=True)
        (path / "segment").write_bytes(b"events")
    create_original_file = tempfile.NamedTemporaryFile
    monkeypatch.setattr(tempfile, "NamedTemporaryFile", create_file)
    node = {"name": "storage", "data_directory": str(tmp_path / "data")}
    check_merged_location(parse_config({"node": node, "log": {"merged_directory": str(tmp_path)}}), None)
    owner = DirectoryOwner(ClusterIdentity("id"), merged_directory=str(directory))
    assert list_stray_paths({tmp_path / "data": owner}) == (str(old_directory),)
