"""Decides between etcd databases that differ in a key's revisions or version, which no checksum covers."""

import asyncio
import contextlib
import re
from collections.abc import Mapping
from pathlib import Path
from typing import NamedTuple

from coengage.etcd.client import CompactedRevisionError, EtcdClient
from coengage.roles.storage.etcd_wal import decode_varint

# A record's database key is its revision, "_", and its index within the transaction. A KeyValue message follows.
_RECORD_START = re.compile(rb"_\0{6}..\x0a", re.DOTALL)
_REVISION_BYTES = 8
_TIMEOUT = 2.0


class _Record(NamedTuple):
    key: str
    create_revision: int
    mod_revision: int
    version: int


async def has_damaged_mod_revision(member: EtcdClient, database_path: Path) -> bool:
    """Return whether `member` returns a record that its file stores under another revision than its `mod_revision`."""
    for record, stored_revision in (await asyncio.to_thread(_find_inconsistent_records, database_path)).items():
        # Free pages hold obsolete records, whose damage has no effect.
        result = await member.range(record.key, keys_only=True, timeout=_TIMEOUT)
        items = result.items
        if stored_revision <= result.revision:
            with contextlib.suppress(CompactedRevisionError):
                items += (await member.range(record.key, revision=stored_revision, timeout=_TIMEOUT)).items
        if any(record == (item.key, item.create_revision, item.mod_revision, item.version) for item in items):
            return True
    return False


def _find_inconsistent_records(database_path: Path) -> dict[_Record, int]:
    """Return the stored revision of each record that no page stores under its `mod_revision`."""
    stored_revisions: dict[_Record, int] = {}
    content = database_path.read_bytes()
    for start, end in map(re.Match.span, _RECORD_START.finditer(content)):
        with contextlib.suppress(IndexError, UnicodeDecodeError):
            key_size, offset = decode_varint(content, end)
            key, offset = content[offset : offset + key_size].decode(), offset + key_size
            create_revision, offset = decode_varint(content, offset + 1)  # Each field has a tag of one byte.
            mod_revision, offset = decode_varint(content, offset + 1)
            record = _Record(key, create_revision, mod_revision, decode_varint(content, offset + 1)[0])
            if key and stored_revisions.get(record) != mod_revision:
                stored_revisions[record] = int.from_bytes(content[start - _REVISION_BYTES : start])
    return {record: revision for record, revision in stored_revisions.items() if revision != record.mod_revision}


async def find_superseded_members(members: Mapping[int, EtcdClient], revision: int) -> set[int]:
    """If the keys at `revision` differ only in `create_revision` or `version`, return the members with lower values.

    An increase of either changes no answer: a poller reads the whole catalog once, a leading controller is elected
    again, or fewer values require a checksum. A new use of these fields must keep that property.
    """
    contents, counters = set(), {}
    for index, member in members.items():
        items = (await member.range("\0", end="\0", revision=revision, timeout=_TIMEOUT)).items
        contents.add(tuple((item.key, item.value, item.mod_revision, item.lease) for item in items))
        counters[index] = [value for item in items for value in (item.create_revision, item.version)]
    if len(contents) > 1:
        return set()
    maximums = list(map(max, zip(*counters.values(), strict=True)))
    return {index for index, values in counters.items() if values != maximums}
