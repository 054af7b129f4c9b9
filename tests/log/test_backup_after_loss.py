"""A backup is not replaced while it may be the only copy of writes that `recover` gave up."""

import pytest

from coengage.core.errors import InvalidInputError
from coengage.etcd.client import Delete
from coengage.log.metadata.catalog import SEGMENTS_PREFIX, read_catalog
from coengage.log.metadata.losses import encode_loss
from coengage.roles.storage.recovery import prepare_recovery
from tests.support.backups import back_up, read_backup_events


async def prepare_log_recovery(log):
    """Return the log's writes of a recovery from the present state."""
    return [
        write
        for write in await prepare_recovery(log.config, log.etcd, log.addresses, 1)
        if write.key.startswith("/log/")
    ]


@pytest.mark.parametrize("is_backed_up", [False, True])
@pytest.mark.parametrize("option", ["--without", "--without-segment"])
async def test_destination_is_refused_only_if_it_has_the_lost_writes(log, tmp_path, option, is_backed_up):
    destination = tmp_path / "first"
    await log.append_events(10)
    await back_up(log, destination)
    recovery_writes = await prepare_log_recovery(log)
    await log.append_events(100)
    if is_backed_up:
        await back_up(log, destination)
    segment = (await read_catalog(log.etcd)).segments[-1]
    writes = recovery_writes if option == "--without" else encode_loss(segment)
    await log.etcd.txn([], [Delete(SEGMENTS_PREFIX + segment.name), *writes])
    await log.append_events(1)
    if is_backed_up:
        with pytest.raises(InvalidInputError, match="choose a new destination"):
            await back_up(log, destination)
        assert len(read_backup_events(destination)) == 110
        destination = tmp_path / "second"
    for _ in range(2):
        await back_up(log, destination)
    assert len(read_backup_events(destination)) == 11


async def test_destination_is_refused_if_the_log_lacks_a_recovery_that_preceded_the_backup(log, tmp_path):
    await log.etcd.txn([], writes := await prepare_log_recovery(log))
    await log.append_events(10)
    await back_up(log, tmp_path)
    await log.etcd.txn([], [Delete(write.key) for write in writes] + await prepare_log_recovery(log))
    with pytest.raises(InvalidInputError, match="choose a new destination"):
        await back_up(log, tmp_path)
