"""`coengage import --on-workers` on a whole cluster, with its files and its archive on S3."""

import signal
import subprocess

import pyarrow as pa
import pytest
from deltalake import DeltaTable, write_deltalake

from coengage import Client
from coengage.log.archive.location import Location
from tests.support.cluster import COMMAND, LocalCluster, run_cli


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, archive_url):
    config = {"log": {"archive": archive_url}, "ranking": {"tune": False}}
    with LocalCluster(
        tmp_path_factory.mktemp("cluster"), config, shards=1, replicas=1, storage_nodes=1, workers=1
    ) as cluster:
        yield cluster


def list_items(cluster, user_id):
    return [event["item_id"] for event in cluster.run_command("export-user", user_id)["events"]]


def test_messages_equal_those_of_an_ordinary_import(cluster, s3_server):
    Location(url := s3_server.get_url("lake")).write_file("a.csv", b"who,item_id,seen_time\nana,tent,1\n,lamp,2\n")
    for options, text in [
        ([], "no column"),
        (["--user-column=who"], "line 3"),
        (["--user-column=who", "--skip-invalid-rows"], "Warning"),
    ]:
        ordinary, on_workers = (
            run_cli("import", url, "--url", cluster.url, *options, *flags) for flags in ([], ["--on-workers"])
        )
        assert (on_workers.returncode, on_workers.stderr.splitlines()[-1]) == (
            ordinary.returncode,
            ordinary.stderr.splitlines()[-1],
        )
        assert text in on_workers.stderr
    assert on_workers.stderr == ordinary.stderr


def test_printed_command_retracts_the_import(cluster, tmp_path):
    (tmp_path / "a.csv").write_text("user_id,item_id\nben,tent\nben,lamp\n")
    with Client(cluster.url) as client:
        client.send_events([{"user_id": "ben", "item_id": "stove"}])
        result = run_cli("import", "--on-workers", tmp_path, "--url", cluster.url)
        event_count = client.build()["event_count"]
        assert cluster.run_command(*result.stdout.partition("coengage ")[2].split())["event_count"] == 2
        assert client.build()["event_count"] == event_count - 2


def test_only_the_new_files_of_a_delta_table_are_imported(cluster, tmp_path):
    write_deltalake(tmp_path, pa.table({"user_id": ["cleo"] * 2, "item_id": ["tent", "removed"]}))
    DeltaTable(tmp_path).delete("item_id = 'removed'")
    assert cluster.run_command("import", "--on-workers", tmp_path)["accepted"] == 1
    write_deltalake(tmp_path, pa.table({"user_id": ["cleo"], "item_id": ["lamp"]}), mode="append")
    assert cluster.run_command("import", "--on-workers", tmp_path)["repeated_file_count"] == 1
    assert list_items(cluster, "cleo") == ["tent", "lamp"]


def test_interrupt_cancels_the_import(cluster, tmp_path):
    for name in "dev", "eve":
        (tmp_path / f"{name}.csv").write_text(f"user_id,item_id\n{name},tent\n")
    cluster.signal_node("worker-0", signal.SIGSTOP)
    command = [*COMMAND, "import", "--on-workers", tmp_path / "dev.csv", "--url", cluster.url]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        try:
            assert process.stderr.readline().startswith("Waiting: ")
            process.send_signal(signal.SIGINT)
            assert process.wait(60) == 130
        finally:
            process.kill()
            cluster.signal_node("worker-0", signal.SIGCONT)
    cluster.run_command("import", "--on-workers", tmp_path / "eve.csv")  # It would follow the other import.
    assert (list_items(cluster, "dev"), list_items(cluster, "eve")) == ([], ["tent"])
