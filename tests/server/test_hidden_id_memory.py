"""Hidden IDs take no memory that a server lacks, and stay hidden."""

from coengage.log.tail.tailer import LogChunk
from coengage.retrieval.requests import U2U2I
from tests.server.test_live_feed import SECOND_SHARD_USERS, cluster, create_chunk  # noqa: F401
from tests.server.test_live_memory import GIB, MIB, list_requests, set_memory  # noqa: F401
from tests.support.live_events import create_hides

# ruff: noqa: F811


async def test_hides_in_a_shortage_take_bounded_memory_and_all_apply(set_memory, cluster):
    server, user_ids = await cluster.start_server(1), SECOND_SHARD_USERS
    await server.apply_log([create_chunk(["seed", "shown", "hidden"], 1, user_ids[:1])], 1)
    set_memory(60 * MIB)
    item_ids = [*(f"{number:0256}" for number in range(200_000)), "hidden"]
    for start in range(0, len(item_ids), 5000):
        await server.apply_log([LogChunk(hides=create_hides(item_ids[start : start + 5000]))], 2)
    assert server.loaded.local_shard.live.items.new_keys.arena.usage.size < 16 * MIB
    set_memory(9 * GIB)
    await server.apply_log([create_chunk(["seed", item_ids[0], item_ids[-2]], 3, user_ids[1:2])], 3)
    response = server.recommend(user_ids[2], seed_items=[b"seed"], sources=U2U2I)
    assert (response["items"], response["pool_degraded"]) == (["shown"], True)
    assert "only 60 of 20480 MiB of memory were available" in ";".join(server.feed.list_degradations())
    assert await list_requests(server) == ["replay"]
