"""A deletion that is dated after its call's timeout would erase the client's next events."""

import asyncio

import pytest

from coengage.core.errors import UnavailableError
from coengage.core.write_ids import generate_write_id
from coengage.events.timestamps import get_time_ms
from coengage.log.write.origin import WriteOrigin
from coengage.log.write.quorum import QuorumUploader


async def test_deletion_whose_upload_outlasts_its_write_id_is_refused(log, monkeypatch):
    async def upload_slowly(*arguments):
        await asyncio.sleep(1.1)
        return await upload_file(*arguments)

    await log.writer.append_deletions(["other"])
    upload_file = QuorumUploader.upload_file
    monkeypatch.setattr(QuorumUploader, "upload_file", upload_slowly)
    origin = WriteOrigin(write_id=generate_write_id(get_time_ms() + 1000))
    with pytest.raises(UnavailableError, match="deadline"):
        await log.writer.append_deletions(["user"], origin=origin)
    assert await log.writer.append_deletions(["user"])
