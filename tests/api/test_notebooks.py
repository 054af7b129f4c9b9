import subprocess
import sys

import polars as pl
import pytest

from coengage import InvalidInputError, Recommender
from coengage.core.result_tables import CHUNK_ROW_COUNT, RECOMMENDATION_SCHEMA, convert_results

USER_IDS = [f"usér-{user}" for user in range(30)]
EVENTS = [
    {"user_id": user_id, "item_id": f'"ítem"-{(user + step) % 20}'}
    for user, user_id in enumerate(USER_IDS)
    for step in range(4)
]


def list_expected_rows(recommender, user_ids, **options):
    return [
        {"user_id": str(user_id), "rank": rank, "item_id": item_id, "score": pytest.approx(score), "sources": sources}
        | {"version": 0, "stale": False, "pool_degraded": False}
        for user_id, result in zip(user_ids, recommender.recommend_batch(user_ids, **options), strict=True)
        for rank, (item_id, score, sources) in enumerate(
            zip(result.items, result.scores, result.sources, strict=True), 1
        )
    ]


def fit_recommender(**options):
    return Recommender.fit(EVENTS, clock=lambda: 1_750_000_000, **options)


@pytest.fixture(scope="module")
def recommender():
    return fit_recommender()


@pytest.mark.parametrize("options", [{}, {"count": 3}, {"sources": "u2i2i"}, {"exclude_seen": False}])
def test_table_equals_the_batch(recommender, options):
    user_ids = [USER_IDS[3], "unknown", *USER_IDS, 7]
    expected_rows = list_expected_rows(recommender, user_ids, **options)
    table = recommender.recommend_table(user_ids, **options)
    assert table.to_pylist() == expected_rows
    assert (
        convert_results(list(map(str, user_ids)), recommender.recommend_batch(user_ids, **options)).to_pylist()
        == expected_rows
    )


def test_parts_are_bounded_and_convert_to_data_frames(recommender):
    user_ids = USER_IDS * (CHUNK_ROW_COUNT // 1000 // len(USER_IDS) + 1)
    assert len(list(recommender.iterate_tables(user_ids, 1000))) == 2
    table, expected_rows = (
        recommender.recommend_table(user_ids, 1000),
        list_expected_rows(recommender, user_ids, count=1000),
    )
    assert table.to_pandas().to_dict("records") == expected_rows
    assert pl.from_arrow(table).to_dicts() == expected_rows


def test_table_of_all_users_has_new_items_and_no_deleted_users():
    recommender = fit_recommender()
    recommender.send_events([{"user_id": user_id, "item_id": "new"} for user_id in USER_IDS[:15]])
    recommender.delete_users(USER_IDS[0])
    table = recommender.recommend_table()
    user_ids = list(dict.fromkeys(table["user_id"].to_pylist()))
    assert sorted(user_ids) == sorted(USER_IDS[1:])
    assert "new" in table["item_id"].to_pylist()
    assert table.to_pylist() == list_expected_rows(recommender, user_ids)


@pytest.mark.parametrize("user_ids", [[], ["unknown"]])
def test_empty_table_has_the_schema(recommender, user_ids):
    table = recommender.recommend_table(user_ids, sources="u2i2i")
    assert (len(table), table.schema) == (0, RECOMMENDATION_SCHEMA)


@pytest.mark.parametrize("count", [0, 1001])
def test_invalid_count_is_refused(recommender, count):
    with pytest.raises(InvalidInputError, match="count"):
        recommender.recommend_table(count=count)


def test_fit_reports_stages_and_tasks():
    reports = []
    fit_recommender(on_progress=reports.append)
    assert (reports[0].stage, reports[-1].stage) == ("read", "done")
    stage_reports = [report for report in reports if report.stage == "pagerank"]
    assert [report.finished_count for report in stage_reports] == list(range(stage_reports[0].task_count + 1))
    with pytest.raises(InvalidInputError):
        Recommender.fit([], on_progress=reports.append)
    assert reports[-1].stage == "failed"


def test_fit_prints_progress_only_if_interactive(capsys, monkeypatch):
    fit_recommender()
    monkeypatch.setattr(sys.stderr, "isatty", lambda: True)
    fit_recommender(on_progress=None)
    assert "\rfit" not in capsys.readouterr().err
    fit_recommender()
    output = capsys.readouterr().err
    assert "pagerank" in output and output.split()[-1] == "done" and output.endswith("\n")


def test_library_runs_without_linux_only_names(tmp_path):
    script = f"""
import mmap, os, select, socket, time
import psutil  # It has a module for each system.
for module, prefixes in (
    (mmap, ("MADV_HUGEPAGE", "MADV_NOHUGEPAGE", "MADV_REMOVE", "MAP_POPULATE")),
    (os, ("sched_", "posix_fa", "memfd_", "eventfd", "pidfd_", "fdatasync", "splice", "O_TMPFILE")),
    (select, ("epoll",)),
    (socket, ("TCP_KEEPIDLE", "TCP_USER_TIMEOUT", "TCP_QUICKACK", "TCP_CORK")),
    (time, ("CLOCK_BOOTTIME",)),
):
    for name in dir(module):
        if name.startswith(prefixes):
            delattr(module, name)
from coengage import Client, Recommender
Recommender.fit({EVENTS!a}).save("model")
recommender = Recommender.load("model")
recommender.send_events({EVENTS[:1]!a})
print(len(recommender.recommend_table(count=2)))
"""
    output = subprocess.check_output([sys.executable, "-c", script], cwd=tmp_path, timeout=600)
    assert int(output.split()[-1]) == 2 * len(USER_IDS)
