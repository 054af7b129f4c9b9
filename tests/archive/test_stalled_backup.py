"""A backup that needs no archived event ends normally while log.archive stalls."""

import asyncio
import os

from coengage.cli.node_files import override_config
from coengage.config.source import write_config
from tests.support.backups import read_backup_events
from tests.support.cluster import COMMAND


async def test_backup_exits_with_success_while_an_archive_without_events_stalls(log, tmp_path):
    await log.append_events(10)
    (archive_directory := tmp_path / "archive").mkdir()
    os.mkfifo(archive_directory / "owner.json")  # Opening it blocks until it has a writer.
    config = override_config(log.config, log={"archive": str(archive_directory)})
    write_config(config_path := tmp_path / "node.toml", config)
    process = await asyncio.create_subprocess_exec(*COMMAND, "backup", tmp_path / "backup", "--config", config_path)
    try:
        assert await asyncio.wait_for(process.wait(), 120) == 0
    finally:
        if process.returncode is None:
            process.kill()
            await process.wait()
    assert len(read_backup_events(tmp_path / "backup")) == 10
