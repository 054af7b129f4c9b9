"""A deletion that leaves an inexact trending count makes each server request a build."""

from coengage.log.tail.tailer import LogChunk
from tests.server.test_live_feed import SECOND_SHARD_USERS, cluster, create_chunk  # noqa: F401
from tests.server.test_live_memory import list_requests, set_memory  # noqa: F401
from tests.support.live_events import create_deletions


async def test_inexact_count_requests_a_build_on_all_shards(cluster, set_memory):  # noqa: F811
    servers, (last_id, *user_ids) = [await cluster.start_server(shard) for shard in range(2)], SECOND_SHARD_USERS
    steps = [
        (create_chunk(["trend"], 1, SECOND_SHARD_USERS), False),
        (LogChunk(deletions=create_deletions(user_ids, 2)), True),
        (LogChunk(deletions=create_deletions([last_id], 3)), False),
    ]
    for offset, (chunk, is_inexact) in enumerate(steps, 1):
        await servers[1].apply_log([chunk], offset)
        await servers[0].wait_for_streams(offset)
        for server in servers:
            assert ("inexact trending counts: item_count=1" in ";".join(server.feed.list_degradations())) == is_inexact
            assert await list_requests(server) == ["build"] * is_inexact
