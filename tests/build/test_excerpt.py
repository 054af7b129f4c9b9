"""A replay on an excerpt of a version gives the results of a replay on the whole version."""

from unittest import mock

import numpy as np
import pytest

from coengage.build.executors.local_executor import LocalExecutor, LocalStore
from coengage.build.local_build import build_locally
from coengage.build.tuning import excerpt
from coengage.config import parse_config
from coengage.evaluation.synthetic import Population
from coengage.events.replay_log import create_replay_log
from coengage.events.schema import EVENT_SCHEMA
from coengage.retrieval.replay import Replay, Variant

END_TIME_MS = 1_700_000_000_000
POPULATION = Population(20_000)


@pytest.fixture(scope="module")
def versions(tmp_path_factory):
    """Return a directory, and the same graph with one shard and with three."""
    directory, config = tmp_path_factory.mktemp("versions"), parse_config({"ranking": {"tune": False}})
    events = POPULATION.generate_chunk(0, END_TIME_MS).cast(EVENT_SCHEMA)
    with pytest.MonkeyPatch.context() as patch:  # As in a large graph, most items are neither popular nor trending.
        patch.setattr("coengage.build.stages.lists.POPULAR_LENGTH", 300)
        patch.setattr("coengage.build.stages.indexes.TRENDING_ITEM_COUNT", 300)
        patch.setattr("coengage.build.stages.indexes._MIN_SLOT_ITEMS", 300)
        return directory, *(
            build_locally(events, config, directory, shard_count=count, cut_time_ms=END_TIME_MS) for count in (1, 3)
        )


def replay_both(versions, event_count):
    """Return the excerpt, and the results on the whole version and on the excerpt."""
    directory, whole, sharded = versions
    log = create_replay_log(POPULATION.generate_live_events(event_count, END_TIME_MS + 1, 60_000, 0).cast(EVENT_SCHEMA))
    executor, is_queried = LocalExecutor(LocalStore(directory, "excerpt"), 2), log.users % 3 == 0
    files = excerpt.write_replayed_ids(executor.store, log.events, is_queried)
    version = excerpt.write_excerpt(executor, sharded, *files)
    rows, variants = np.flatnonzero(is_queried), [Variant(whole.ranking)]
    return version, *(
        Replay(log, 0, manifest, directory, 900).rank_queries(rows, variants, 50)[0] for manifest in (whole, version)
    )


def test_excerpt_with_all_items_gives_equal_results(versions):
    version, expected, result = replay_both(versions, 3000)
    assert version.item_count == versions[1].item_count and version.user_count < versions[1].user_count / 2
    assert np.array_equal(result.items, expected.items) and np.array_equal(result.scores, expected.scores)


def test_placeholders_keep_the_ranks_of_the_replayed_items(versions, monkeypatch):
    monkeypatch.setattr(excerpt, "PLACEHOLDER_COUNT", versions[1].item_count // 3)
    version, expected, result = replay_both(versions, 300)
    assert version.item_count < 0.6 * versions[1].item_count
    other_item = expected.items.max()
    overlaps = [np.isin(row[row != other_item], found) for row, found in zip(expected.items, result.items, strict=True)]
    assert np.concatenate(overlaps).mean() > 0.95
    assert np.mean(result.items != other_item) == pytest.approx(np.mean(expected.items != other_item), rel=0.05)


def test_batches_of_steps_write_the_same_files_in_fewer_tasks(versions, monkeypatch):
    directory, _, sharded = versions
    events = create_replay_log(
        POPULATION.generate_live_events(300, END_TIME_MS + 1, 60_000, 0).cast(EVENT_SCHEMA)
    ).events
    executor = mock.Mock(wraps=LocalExecutor(store := LocalStore(directory, "batches"), 2), store=store)
    files = excerpt.write_replayed_ids(store, events, np.ones(len(events), np.bool_))
    expected = excerpt.write_excerpt(executor, sharded, *files)
    monkeypatch.setattr("coengage.build.task_batches.MIN_BATCH_COUNT", 1)
    assert excerpt.write_excerpt(executor, sharded, *files) == expected
    name, _, _, task_count = executor.run_stage.call_args.args
    assert name == "tune-excerpt" and task_count < len(expected.shard_files[0])
