"""A copied data directory knows its original, and a moved one has none."""

import shutil
from unittest.mock import Mock

import pytest

from coengage.cli import directory_history
from coengage.cli.directory_history import HISTORY_FILE_NAME, import_history, track_original_directory
from coengage.core.directory_owner import DirectoryOwner, write_owner
from coengage.core.identity import ClusterIdentity

IDENTITY = ClusterIdentity("id")


@pytest.fixture
def original(tmp_path):
    write_owner(directory := tmp_path / "original", DirectoryOwner(IDENTITY, storage_index=0))
    assert not track_original_directory(directory, IDENTITY, 0)
    return directory


@pytest.mark.parametrize(
    "new_owner", [DirectoryOwner(ClusterIdentity("other"), (), 0), DirectoryOwner(IDENTITY, (), 1)]
)
def test_copy_has_an_original_until_that_holds_other_data(original, new_owner):
    copy = shutil.copytree(original, original.with_name("copy"))
    for _ in range(2):
        assert track_original_directory(copy, IDENTITY, 0) == str(original)
        assert not track_original_directory(original, IDENTITY, 0)
    write_owner(original, new_owner)
    assert not track_original_directory(copy, IDENTITY, 0)


@pytest.mark.parametrize("has_link", [False, True])
def test_moved_directory_has_no_original(original, has_link):
    moved = original.rename(original.with_name("moved"))
    if has_link:
        original.symlink_to(moved)
    assert not track_original_directory(moved, IDENTITY, 0)


def test_copy_from_an_earlier_release_finds_its_original_in_the_file_of_up(original, tmp_path):
    (original / HISTORY_FILE_NAME).unlink()
    copy = shutil.copytree(original, original.with_name("copy"))
    (config_path := tmp_path / "storage-0.toml").write_text(f'[node]\ndata_directory = "{original}"')
    import_history(copy, config_path)
    assert track_original_directory(copy, IDENTITY, 0) == str(original)


def test_unreadable_path_is_an_original_unless_the_directory_was_renamed(original, monkeypatch):
    copy = shutil.copytree(original, original.with_name("copy"))
    moved = original.rename(original.with_name("moved"))
    monkeypatch.setattr(directory_history, "read_owner", Mock(side_effect=PermissionError))
    for _ in range(2):
        assert track_original_directory(copy, IDENTITY, 0) == str(original)
        assert not track_original_directory(moved, IDENTITY, 0)
