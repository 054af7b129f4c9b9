"""Arrow reads a relative path with a colon as a URI."""

from coengage import Client
from tests.support.cluster import LocalCluster, run_cli


def test_relative_output_paths_may_have_a_colon(tmp_path, monkeypatch):
    config = {"ranking": {"tune": False}}
    with (
        LocalCluster(tmp_path, config, shards=1, replicas=1, storage_nodes=1, workers=1) as cluster,
        Client(cluster.url, timeout=60) as client,
    ):
        client.send_events([{"user_id": name, "item_id": name} for name in "ab"])
        client.build()
        monkeypatch.chdir(tmp_path)
        cluster.run_command("export", "--output-directory", "export-12:00")
        cluster.run_command("recommend-all", "batch-12:00/candidates.parquet")
    run_cli("generate", "--output-directory", "events-12:00", "--nodes", "1000")
    assert all(any((tmp_path / f"{name}-12:00").rglob("*.parquet")) for name in ("export", "batch", "events"))
