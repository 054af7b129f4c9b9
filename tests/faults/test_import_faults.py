"""An import on workers, during which nodes are killed and a user is deleted, equals an ordinary import."""

import json
import signal
import subprocess

import pyarrow.csv

from coengage import Client
from coengage.evaluation.synthetic import Population
from tests.support.cluster import COMMAND, LocalCluster, run_cli
from tests.support.s3 import run_s3_server
from tests.support.waiting import wait_until

FILE_COUNT = 4096  # They make 16 bundles.
DELETED_USER = "0"  # The most active one.
# It is sent as backfill, which has a write ID. `rows_read` would count the copies of a hedged live write.
EARLIER_EVENT = {"user_id": "1", "item_id": "earlier", "timestamp": 1_600_000_000_000}
CONFIG = {"node": {"threads": 1}, "ranking": {"tune": False}}


def read_results(client):
    client.build()
    status = client.get_status()
    totals = (
        status["event_count"],
        status["event_checksum"],
        status["rows_read"]["count"],
        status["rows_read"]["checksum"],
    )
    ids = list(map(str, range(20)))
    responses = [client.recommend(user_id, sources="u2i2i") for user_id in ids[1:]]
    responses += [client.get_similar_items(item_id) for item_id in ids]
    assert all(response.items for response in responses)
    return totals, [(response.items, response.scores) for response in responses]


def run_import_with_faults(cluster, client, directory):
    def wait_for_bundle():
        offset = client.get_status()["newest_offset"]
        wait_until(lambda: client.get_status()["newest_offset"] > offset, "the next bundle", 180)

    command = [*COMMAND, "import", "--on-workers", directory.name, "--url", cluster.url, "--json"]
    with subprocess.Popen(command, cwd=directory.parent, stdout=subprocess.PIPE) as process:
        try:
            wait_for_bundle()
            cluster.signal_node("worker-0", signal.SIGKILL)
            cluster.signal_node("worker-1", signal.SIGSTOP)
            client.delete_users(DELETED_USER)
            wait_for_bundle()
            cluster.signal_node("controller-0", signal.SIGKILL)
            cluster.signal_node("worker-1", signal.SIGCONT)  # Its task belongs to the previous leader.
            wait_for_bundle()
            for name in "worker-0", "worker-1":
                cluster.signal_node(name, signal.SIGKILL)
            wait_for_bundle()
            return json.loads(process.communicate(timeout=300)[0])
        finally:
            process.kill()


def test_import_on_workers_survives_faults_and_equals_an_ordinary_import(tmp_path):
    events = Population(10_000).generate_chunk(0, 1_700_000_000_000).sort_by("timestamp")
    (directory := tmp_path / "events").mkdir()
    for index in range(FILE_COUNT):
        start, end = (len(events) * bound // FILE_COUNT for bound in (index, index + 1))
        pyarrow.csv.write_csv(events[start:end], directory / f"{index}.csv")
    with LocalCluster(tmp_path / "ordinary", CONFIG, shards=1, replicas=1) as cluster, Client(cluster.url) as client:
        client.send_events([EARLIER_EVENT], backfill=True)
        client.send_events(events, backfill=True)
        client.delete_users(DELETED_USER)
        expected = read_results(client)
        refusal = run_cli("import", "--on-workers", directory / "0.csv", "--url", cluster.url)
        assert refusal.returncode == 1 and "log.archive: set it on all nodes" in refusal.stderr

    with run_s3_server(tmp_path) as s3_server:
        config = CONFIG | {"log": {"archive": s3_server.get_url("archive")}}
        with LocalCluster(tmp_path / "workers", config, shards=1, replicas=1) as cluster, Client(cluster.url) as client:
            client.send_events([EARLIER_EVENT], backfill=True)
            result = run_import_with_faults(cluster, client, directory)
            assert (result["accepted"], result["repeated_file_count"]) == (len(events), 0)
            assert read_results(client) == expected
            assert cluster.run_command("export-user", DELETED_USER)["events"] == []
            repetition = cluster.run_command("import", "--on-workers", directory)
            assert (repetition["accepted"], repetition["repeated_file_count"]) == (0, FILE_COUNT)
            assert repetition["offset"] == result["offset"]
