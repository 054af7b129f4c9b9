"""Two logs on real storage nodes. The follower's requests call the primary's handler in this process."""

import asyncio
import contextlib
import itertools
import random
import time
from pathlib import Path

import msgspec
import pyarrow as pa
import pytest

from coengage.cli.node_files import override_config
from coengage.core.clock import read_clock
from coengage.core.errors import ConflictError, NotPrimaryError, UnavailableError
from coengage.core.write_ids import generate_write_id
from coengage.events.attributes import ATTRIBUTE_SCHEMA
from coengage.follow.follower import run_follower
from coengage.follow.link import Reply
from coengage.follow.messages import FollowRequest, FollowResponse
from coengage.follow.primary import answer_follower
from coengage.follow.state import encode_new_follower, read_role, read_state, start_promotion
from coengage.follow.status import read_site_status
from coengage.log.format.records import RecordType
from coengage.log.format.segment import Segment
from coengage.log.metadata.attribute_names import read_names
from coengage.log.metadata.catalog import SEGMENTS_PREFIX, read_catalog
from coengage.log.metadata.losses import RECOVERIES_PREFIX
from coengage.log.metadata.read_only import READ_ONLY_KEY
from coengage.log.read.cut import open_cut
from coengage.log.read.retractions import EventRange
from coengage.log.write.origin import WriteOrigin
from tests.support.archived_log import open_empty_log
from tests.support.backups import back_up, empty_log, restore
from tests.support.cluster_storage import StorageCluster
from tests.support.event_log import ALL_SLOTS, FUTURE_MS, read_events, run_in_background
from tests.support.importing_log import open_importer
from tests.support.waiting import wait_until_async

URL = "http://127.0.0.1:1"  # Never contacted.
HIGH_VERSION = 1 << 52


class DirectLink:
    """`on_exchange(request, is_answered)` runs before and after the primary has handled a request."""

    def __init__(self, primary, max_bytes=None, on_exchange=None):
        self._primary, self._max_bytes = primary, max_bytes
        self._on_exchange = on_exchange or (lambda *_: asyncio.sleep(0))

    def close(self):
        pass

    async def send_request(self, request, timeout):
        log, sent_at = self._primary, read_clock()
        request = msgspec.json.decode(msgspec.json.encode(request), type=FollowRequest)
        for stream in request.streams.values():
            stream.max_bytes = self._max_bytes or stream.max_bytes
        await self._on_exchange(request, False)
        response = await answer_follower(log.config, log.etcd, log.files, log.clock, request)
        await self._on_exchange(request, True)
        return Reply(msgspec.msgpack.decode(msgspec.msgpack.encode(response), type=FollowResponse), sent_at)


@pytest.fixture(scope="module")
def configs(tmp_path_factory):
    with contextlib.ExitStack() as stack:
        directories = [tmp_path_factory.mktemp("site") for _ in range(2)]
        values = [
            {"log": {"archive": str(path / "archive")}, "serving": {"pool_window": "1ms"}} for path in directories
        ]
        yield [
            stack.enter_context(StorageCluster(path, 1, value)).config
            for path, value in zip(directories, values, strict=True)
        ]


@contextlib.asynccontextmanager
async def open_site(config, *, is_follower):
    async with open_empty_log(override_config(config, log={"follow": URL}) if is_follower else config) as log:
        await log.etcd.delete("/publication/", prefix=True)
        if is_follower:
            await log.etcd.txn([], encode_new_follower(log.config))
        yield log


@pytest.fixture
async def primary(configs):
    async with open_site(configs[0], is_follower=False) as log:
        yield log


@pytest.fixture
async def follower(configs):
    async with open_site(configs[1], is_follower=True) as log:
        yield log


def start_follower(follower, primary, **options):
    link = DirectLink(primary, **options)
    return run_in_background(run_follower(follower.config, follower.etcd, follower.files, link, lambda: HIGH_VERSION))


async def wait_for_state(follower, predicate, description):
    async def read_matching_state():
        state = (await read_state(follower.etcd)).value
        return predicate(state) and state

    return await wait_until_async(read_matching_state, description, 240)


async def wait_for_copy(follower, primary):
    revision = await primary.etcd.put("/log/test-marker", b"")
    await wait_for_state(follower, lambda state: state.complete_revision >= revision, "the copy")


async def copy_log(follower, primary, **options):
    async with start_follower(follower, primary, **options):
        await wait_for_copy(follower, primary)


async def promote_follower(follower, *, is_forced=False):
    await start_promotion(follower.etcd, URL, time.time_ns() // 1_000_000, is_forced=is_forced)


async def read_contents(log):
    """Return what a build and a server would use, without offsets."""
    async with open_cut(log.config, log.etcd, log.leader_condition, 0) as cut:
        tables = await asyncio.to_thread(lambda: list(read_events(cut, ALL_SLOTS)))
    events = sorted(tuple(row.values()) for table in tables for row in table.drop_columns("offset").to_pylist())
    rows = await log.reader.read_rows((await read_catalog(log.etcd)).attribute_segments, RecordType.ATTRIBUTE)
    ordered_rows = rows.sort_by("offset").select(ATTRIBUTE_SCHEMA.names).to_pylist()
    attributes = {(row["item_id"], row["attribute"]): row for row in ordered_rows}
    return events, await log.read_hides(), attributes, (await read_names(log.etcd)).value.names


async def write_randomly(log, generator, offsets):
    action, item_ids = generator.random(), [f"é{generator.randrange(8)}" for _ in range(3)]
    if action < 0.5 or len(offsets) < 3:
        offsets.append(await log.append_events(generator.choice([5, 700]), backfill=generator.random() < 0.3))
    elif action < 0.6:
        await log.writer.append_hides(item_ids, is_hidden=generator.random() < 0.6)
    elif action < 0.7:
        columns = [item_ids, [generator.choice(["color", "size"])] * 3, [[str(generator.random())]] * 3]
        await log.writer.append_attributes(pa.table(columns, schema=ATTRIBUTE_SCHEMA))
    elif action < 0.8:
        await log.writer.append_deletions([f"user-{generator.randrange(300)}" for _ in range(20)])
    elif action < 0.9:
        first_index = generator.randrange(len(offsets) - 1)
        events = EventRange(offsets[first_index], offsets[first_index + generator.randrange(2)])
        await log.writer.append_retraction(events, is_undo=generator.random() < 0.3)
    else:
        await log.compact_log()
        await log.maintain_archive()
        await log.collect_garbage()


@pytest.mark.parametrize(("seed", "max_bytes"), [(1, None), (2, 40_000)])
async def test_copy_equals_the_log_through_merges_archiving_and_crashes(primary, follower, seed, max_bytes):
    generator, offsets = random.Random(seed), []
    for _ in range(25):
        await write_randomly(primary, generator, offsets)
    await primary.compact_log()
    assert await primary.maintain_archive() is None
    assert (await read_catalog(primary.etcd)).bundles
    for _ in range(8):
        async with start_follower(follower, primary, max_bytes=max_bytes):  # It is cancelled at any point.
            for _ in range(5):
                await write_randomly(primary, generator, offsets)
                await asyncio.sleep(0.1 * generator.random())
        await follower.compact_log()
    await copy_log(follower, primary, max_bytes=max_bytes)
    assert await read_contents(follower) == await read_contents(primary)
    await follower.compact_log()
    assert await read_contents(follower) == await read_contents(primary)


async def test_retraction_is_exact_within_one_copy_and_on_the_way_back(configs, primary, follower):
    offsets = [await primary.append_events(10) for _ in range(4)]
    await copy_log(follower, primary)
    await primary.writer.append_retraction(EventRange(offsets[1], offsets[2]))
    await primary.writer.append_retraction(EventRange(offsets[2], offsets[2]), is_undo=True)
    async with start_follower(follower, primary):
        await promote_follower(follower)
        await wait_for_state(follower, lambda state: state.phase == "promoted", "the promotion")
    assert len((await read_catalog(follower.etcd)).event_segments) == 1
    assert (contents := await read_contents(follower)) == await read_contents(primary)
    assert len(contents[0]) == 30
    offset = await follower.append_events(10)
    await follower.compact_log()
    async with open_site(configs[0], is_follower=True) as second_follower:
        for events, is_undo, event_count in (
            (None, False, 40),
            (EventRange(offset), False, 30),
            (EventRange(1), True, 50),
        ):
            if events:
                await follower.writer.append_retraction(events, is_undo=is_undo)
            await copy_log(second_follower, follower)
            assert (contents := await read_contents(second_follower)) == await read_contents(follower)
            assert len(contents[0]) == event_count


async def test_log_of_an_early_release_is_copied(primary, follower):
    fixture = (Path(__file__).parents[1] / "log" / "segments_v2.json").read_bytes()
    for _ in range(10):  # The offsets of unmerged segments are revisions, which must exceed the merged offsets.
        await primary.etcd.put("/log/test-marker", b"")
    for segment, content in msgspec.json.decode(fixture, type=list[tuple[Segment, bytes]]):
        await primary.files.put(primary.addresses[0], segment.get_file(primary.addresses), [content], sync=True)
        await primary.etcd.put(SEGMENTS_PREFIX + segment.name, msgspec.msgpack.encode(segment))
    await copy_log(follower, primary)
    assert (contents := await read_contents(follower)) == await read_contents(primary)
    assert (len(contents[0]), contents[1]) == (4, {"a": False, "b": True})


async def test_backup_of_a_follower_keeps_the_copied_retractions(primary, follower, tmp_path):
    offsets = [await primary.append_events(10, backfill=True) for _ in range(3)]
    await primary.writer.append_retraction(EventRange(offsets[1], offsets[1]))
    await copy_log(follower, primary)
    contents = await read_contents(primary)
    await back_up(follower, tmp_path)
    with pytest.raises(NotPrimaryError):
        await restore(follower, tmp_path, force=True)
    await empty_log(primary)
    assert (await restore(primary, tmp_path)).event_count == 20
    assert await read_contents(primary) == contents


async def test_hides_deletions_and_live_events_pass_an_import(primary, follower, tmp_path):
    await primary.append_merged_events(10)
    await copy_log(follower, primary)
    async with open_importer(primary, tmp_path) as importer:
        deleted_events = primary.generate_events(10, user_id="deleted", timestamp=FUTURE_MS)
        await importer.import_events(primary.generate_events(4000), deleted_events)
    await primary.append_events(10, user_id="live")
    await primary.writer.append_hides(["hidden"])
    await primary.delete_user("deleted")
    observations = []

    async def observe_follower(request, is_answered):
        state = (await read_state(follower.etcd)).value
        if state.cursors["import"].slot and state.times.complete_ms < state.times.live_ms and not observations:
            events, hides, *_ = await read_contents(follower)
            observations.extend([hides, sum(event[0] == "live" for event in events)])

    await copy_log(follower, primary, max_bytes=20_000, on_exchange=observe_follower)
    assert observations == [{"hidden": True}, 10]
    assert await read_contents(follower) == await read_contents(primary)
    rows = await follower.reader.read_rows((await read_catalog(follower.etcd)).event_segments)
    assert "deleted" not in rows["user_id"].to_pylist()


async def test_follower_erases_a_deleted_user_from_its_own_files(primary, follower):
    await primary.append_events(10, user_id="deleted", backfill=True)
    await primary.append_events(100, backfill=True)
    await copy_log(follower, primary)
    await follower.compact_log()
    assert await follower.maintain_archive() is None
    assert "deleted" in await follower.check_archived_files()
    await primary.delete_user("deleted")
    await copy_log(follower, primary)
    await follower.finish_erasure()
    assert "deleted" not in await follower.check_archived_files()
    deletions = await follower.reader.read_deletions((await read_catalog(follower.etcd)).deletion_segments, b"")
    assert deletions["user_id"].to_pylist() == [""]


async def test_follower_refuses_writes_and_dates_its_cut_by_the_copy(primary, follower):
    await primary.append_events(10)
    with pytest.raises(UnavailableError, match="first copy"):
        await read_contents(follower)
    with pytest.raises(ConflictError, match="never reached"):
        await promote_follower(follower, is_forced=True)
    with pytest.raises(ConflictError, match="no follower"):
        await promote_follower(primary)
    await copy_log(follower, primary)
    copied_ms, writer = time.time_ns() // 1_000_000, follower.writer
    for write in (
        lambda: follower.append_events(1),
        lambda: follower.append_events(1, backfill=True),
        lambda: writer.append_hides(["item"]),
        lambda: writer.append_deletions(["user"]),
        lambda: writer.cancel_writes([generate_write_id(copied_ms)]),
    ):
        with pytest.raises(UnavailableError, match="is a follower"):
            await write()
    async with open_cut(follower.config, follower.etcd, follower.leader_condition, 0) as cut:
        assert cut.cut_time_ms <= copied_ms


async def test_follower_stops_after_the_primary_has_lost_copied_writes(primary, follower):
    offset = await primary.append_events(10)
    await copy_log(follower, primary)
    contents = await read_contents(follower)
    await primary.etcd.put(RECOVERIES_PREFIX + "test", msgspec.json.encode({"first_offset": offset}))
    await primary.append_events(10)
    async with start_follower(follower, primary):
        state = await wait_for_state(follower, lambda state: state.error, "the error")
    assert "may have lost writes" in state.error
    assert await read_contents(follower) == contents


async def write_to_either_site(primary, follower, acknowledgements):
    for number in itertools.count():
        for log in primary, follower:
            with contextlib.suppress(UnavailableError):
                await log.append_events(1, user_id=f"writer-{number}", backfill=True)
                acknowledgements.append((f"writer-{number}", log))
                break
        await asyncio.sleep(0.02)


@pytest.mark.parametrize("is_answered", [False, True])
@pytest.mark.parametrize("step", ["freeze", "hand_over", "retire"])
async def test_promotion_survives_a_crash_at_each_step(primary, follower, step, is_answered):
    has_crashed, acknowledgements = asyncio.Event(), []

    async def stop_follower(request, has_answer):
        if (request.step, has_answer) == (step, is_answered):
            has_crashed.set()
            await asyncio.Future()

    async def has_new_write(count, log=None):
        return any(log in (None, site) for _, site in acknowledgements[count:])

    await primary.append_events(10)
    await copy_log(follower, primary)
    async with run_in_background(write_to_either_site(primary, follower, acknowledgements)):
        async with start_follower(follower, primary, on_exchange=stop_follower):
            await wait_until_async(lambda: has_new_write(0), "a write")
            await promote_follower(follower)
            await has_crashed.wait()
        if (step, is_answered) != ("hand_over", True):  # A freeze ends by itself.
            count = len(acknowledgements)
            await wait_until_async(lambda: has_new_write(count + 1), "a write without the follower's controller")
        async with start_follower(follower, primary):
            await wait_for_state(follower, lambda state: state.phase == "promoted", "the promotion")
        await wait_until_async(lambda: has_new_write(0, follower), "a write to the new primary")
    sites = [log for _, log in acknowledgements]
    assert sites == sorted(sites, key=lambda log: log is follower)
    assert {user_id for user_id, _ in acknowledgements} <= {event[0] for event in (await read_contents(follower))[0]}
    assert (await read_role(primary.etcd))[0].role == "retired"
    assert (await read_role(follower.etcd))[0].role == "primary"
    assert not (await read_state(follower.etcd)).value.has_missing_writes


async def test_handover_is_refused_after_a_write_has_followed_the_freeze(primary, follower):
    late_offsets = []

    async def end_freeze(request, is_answered):
        if request.step == "hand_over" and not late_offsets:
            await primary.etcd.delete(READ_ONLY_KEY)
            late_offsets.append(await primary.append_events(1, user_id="late", backfill=True))
        elif request.step == "hand_over" and len(late_offsets) == 1:
            late_offsets.append((await read_role(primary.etcd))[0].role)

    await copy_log(follower, primary)
    async with start_follower(follower, primary, on_exchange=end_freeze):
        await promote_follower(follower)
        await wait_for_state(follower, lambda state: state.phase == "promoted", "the promotion")
    assert late_offsets[1] == "primary"
    assert [event[0] for event in (await read_contents(follower))[0]] == ["late"]


async def test_write_ids_keep_their_outcome_on_the_new_primary(primary, follower):
    saved_id, cancelled_id = (generate_write_id(time.time_ns() // 1_000_000 + 600_000) for _ in range(2))
    await primary.writer.append_hides(["item"], origin=WriteOrigin(write_id=saved_id))
    await primary.writer.append_hides(["item"], is_hidden=False)
    await primary.writer.cancel_writes([cancelled_id])
    await copy_log(follower, primary)
    await promote_follower(follower, is_forced=True)
    await follower.writer.append_hides(["item"], origin=WriteOrigin(write_id=saved_id))
    with pytest.raises(UnavailableError, match="cancelled"):
        await follower.writer.append_hides(["item"], origin=WriteOrigin(write_id=cancelled_id))
    assert await follower.read_hides() == {"item": False}


async def test_forced_promotion_reports_the_old_primary_until_it_is_fenced(primary, follower):
    async def fail_request(*_):
        raise UnavailableError("the link is cut")

    async def list_problems():
        return list((await read_site_status(follower.etcd)).list_problems(follower.config))

    await primary.append_events(10)
    await copy_log(follower, primary)
    async with start_follower(follower, primary, on_exchange=fail_request):
        await promote_follower(follower)
        await wait_for_state(follower, lambda state: state.promotion_error, "the abandoned promotion")
        await promote_follower(follower, is_forced=True)
        for log in primary, follower:
            await log.append_events(1, backfill=True)
        assert "the old primary may still accept writes" in (await list_problems())[0]
    async with start_follower(follower, primary):
        await wait_for_state(follower, lambda state: state.phase == "promoted", "the fence")
    with pytest.raises(NotPrimaryError, match=URL):
        await primary.append_events(1, backfill=True)
    (problem,) = await list_problems()
    assert "only the old primary has its writes after offset" in problem
    assert len((await read_contents(primary))[0]) == 11
