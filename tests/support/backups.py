"""Backups and restores of a RecordedLog."""

from coengage.events.schema import LOGGED_EVENT_SCHEMA
from coengage.log.backup.creation import back_up_log
from coengage.log.backup.restoration import BackupReader, restore_log
from coengage.log.backup.verification import verify_backup
from coengage.log.format.records import RecordType
from tests.support.event_log import convert_to_tuples


def _ignore_progress(*_):
    pass


def back_up(log, directory):
    return back_up_log(log.config, str(directory), _ignore_progress)


def restore(log, directory, report_progress=_ignore_progress, *, skip_damaged=False, force=False):
    reader = BackupReader(str(directory), skip_damaged=skip_damaged)
    return restore_log(log.config, reader, report_progress, force=force)


def check_backup(directory):
    return verify_backup(str(directory), _ignore_progress)


def read_backup_events(directory):
    """Return the events in the backup's files, without applying its deletions."""
    reader = BackupReader(str(directory))
    files = [file for file in reader.manifest.files if file.segment.record_type == RecordType.EVENT]
    tables = (content.decode_rows().select(LOGGED_EVENT_SCHEMA.names) for content in reader.read_files(files))
    return sorted(row for table in tables for row in convert_to_tuples(table))


def flip_bit(path):
    content = bytearray(path.read_bytes())
    content[len(content) // 2] ^= 1
    path.write_bytes(content)


async def empty_log(log):
    for item in (await log.etcd.range("/log/", prefix=True, keys_only=True)).items:
        if item.key not in ("/log/id", log.leader_condition.key):
            await log.etcd.delete(item.key)
