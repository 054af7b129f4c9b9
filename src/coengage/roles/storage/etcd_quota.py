"""Ends etcd's NOSPACE alarm, which refuses all transactions and outlasts compactions and restarts."""

import contextlib
import shutil

from coengage.config import Config
from coengage.etcd.client import CompactedRevisionError, EtcdClient
from coengage.etcd.messages import Message, decode_revision
from coengage.log.write.conflict_check import COMMAND_MARKERS_PREFIX, MARKER_PREFIXES, create_marker_expiry
from coengage.log.write.write_ids import create_id_expiry
from coengage.roles.storage.etcd_disk import MIN_FREE_BYTES, EtcdDisk
from coengage.transport.cluster_clock import ClusterClock
from coengage.transport.files.client import FileClient

_MAX_USED_SHARE = 0.9  # Of the database file. With more, rewriting it gains too little.
_TIMEOUT = 300.0
_ALARM_END_KEY = "/cluster/alarm-end"  # Never read.


def has_quota_alarm(status: Message) -> bool:
    return any("NOSPACE" in error for error in status.get("errors", ()))


async def reclaim_space(config: Config, member: EtcdClient, disk: EtcdDisk) -> None:
    """Shrink the database of this node's `member` if possible, and end the alarm."""
    async with FileClient(config) as files:
        now_ms = (await ClusterClock(config, files).read_time()).expiry_ms
    prefixes = (*MARKER_PREFIXES.values(), COMMAND_MARKERS_PREFIX)
    for expiry in (create_id_expiry(now_ms), *(create_marker_expiry(prefix, now_ms) for prefix in prefixes)):
        revision = decode_revision(await member.call("kv/deleterange", expiry.encode(), "idempotent_write"))
    await _compact_database(member, revision)
    status = await member.call("maintenance/status", {})
    used_bytes, file_bytes = int(status["dbSizeInUse"]), int(status["dbSize"])
    free_bytes = shutil.disk_usage(disk.directory).free
    if used_bytes < min(_MAX_USED_SHARE * file_bytes, free_bytes - MIN_FREE_BYTES):
        disk.save_snapshot_names()  # The rewritten file has a new inode, but is no copy of the leader's database.
        await member.call("maintenance/defragment", {}, "maintenance", _TIMEOUT)
        disk.confirm_moved_database()
    # A member that is down can't end its own alarm. One that is still too large raises it again.
    for alarm in (await member.call("maintenance/alarm", {"action": "GET"})).get("alarms", ()):
        if alarm.get("alarm") == "NOSPACE":
            await member.call("maintenance/alarm", alarm | {"action": "DEACTIVATE"}, "idempotent_write")
    # At its start, etcd 3.4 replays the entries after the last stored change of a key, but with the stored alarms. It
    # would apply the writes that the alarm refused, so change a key, and make every member store that.
    await _compact_database(member, await member.put(_ALARM_END_KEY, b""))


async def _compact_database(member: EtcdClient, revision: int) -> None:
    """Each member commits its database file when it applies a compaction."""
    with contextlib.suppress(CompactedRevisionError):
        await member.call("kv/compaction", {"revision": revision, "physical": True}, "maintenance", _TIMEOUT)
