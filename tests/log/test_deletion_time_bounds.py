"""A deletion's time is an upper bound. It must have passed at its reply, even if the server's bounds are narrower."""

from types import SimpleNamespace

import pytest

from coengage.core.clock import read_clock
from coengage.core.write_ids import generate_write_id
from coengage.events.timestamps import get_time_ms
from coengage.log.write.deletion_queue import DeletionQueue
from coengage.log.write.origin import WriteOrigin
from coengage.roles.server.app.order_routes import WriteIds, cancel_writes
from tests.support.clocks import remove_clock_error


@pytest.mark.parametrize("last_request", ["deletion", "retry", "cancellation"])
async def test_reply_follows_a_deletion_time_from_wider_bounds(log, etcd, monkeypatch, last_request):
    async def lose_reply(*arguments):
        await append_rows(*arguments)
        raise ConnectionError

    await log.writer.append_deletions(["other"])
    remove_clock_error(monkeypatch)
    append_rows, deletion_time_ms = log.writer._append_rows, get_time_ms() + 2000
    origin = WriteOrigin(write_id=generate_write_id(get_time_ms() + 60_000))
    monkeypatch.setattr(DeletionQueue, "_get_deletion_time", lambda *_: deletion_time_ms)
    if last_request != "deletion":
        with monkeypatch.context() as patch, pytest.raises(ConnectionError):
            patch.setattr(log.writer, "_append_rows", lose_reply)
            await log.writer.append_deletions(["user"], origin=origin)
    if last_request == "cancellation":
        await cancel_writes(SimpleNamespace(etcd=etcd, log_writer=log.writer), WriteIds([origin.write_id]))
    else:
        await log.writer.append_deletions(["user"], origin=WriteOrigin(write_id=origin.write_id))
    assert log.writer.clock.convert_time(read_clock()).earliest_ms > deletion_time_ms
