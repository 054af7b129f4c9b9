import os
import struct

import pytest

from coengage.core.errors import UnavailableError
from coengage.roles.storage.etcd_bbolt import copy_live_database

PAGE_SIZE = 4096


def create_database(transaction_id):
    """Each transaction adds a page, and replaces the older meta page."""
    meta_pages = [
        struct.pack("=24xI28xQQ", PAGE_SIZE, 2 + meta_id, meta_id).ljust(PAGE_SIZE, b"\0")
        for meta_id in sorted([transaction_id - 1, transaction_id], key=lambda meta_id: meta_id % 2)
    ]
    return b"".join(meta_pages) + bytes([transaction_id]) * PAGE_SIZE * transaction_id


def copy_during_commits(tmp_path, monkeypatch, commit_count):
    path, transaction_ids, preadv = tmp_path / "db", iter(range(2, 2 + commit_count)), os.preadv

    def commit_and_read(*arguments):
        if transaction_id := next(transaction_ids, 0):
            path.write_bytes(create_database(transaction_id) + bytes(PAGE_SIZE))
        return preadv(*arguments)

    path.write_bytes(create_database(1) + bytes(PAGE_SIZE))
    monkeypatch.setattr(os, "preadv", commit_and_read)
    with path.open("rb") as file:
        return copy_live_database(file.fileno())


@pytest.mark.parametrize("commit_count", [0, 1, 2])
def test_copy_is_repeated_until_no_commit_overlaps_it(tmp_path, monkeypatch, commit_count):
    assert copy_during_commits(tmp_path, monkeypatch, commit_count) == create_database(1 + commit_count)


def test_copy_fails_if_a_commit_overlaps_every_attempt(tmp_path, monkeypatch):
    with pytest.raises(UnavailableError, match="changed during each"):
        copy_during_commits(tmp_path, monkeypatch, 100)
