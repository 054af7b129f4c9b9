import pyarrow.parquet as pq

from coengage import Client
from tests.support.cluster import LocalCluster, run_cli

USER_COUNT, ITEM_COUNT = 1200, 6


def test_every_user_gets_the_unseen_items(tmp_path):
    path = tmp_path / "output" / "candidates.parquet"
    seen_pairs = {(str(user), str((user + step) % ITEM_COUNT)) for user in range(USER_COUNT) for step in range(2)}
    all_pairs = {(str(user), str(item)) for user in range(USER_COUNT) for item in range(ITEM_COUNT)}
    config = {"ranking": {"tune": False}}
    with (
        LocalCluster(tmp_path, config, shards=2, replicas=1, storage_nodes=1, workers=1) as cluster,
        Client(cluster.url, timeout=60) as client,
    ):
        client.send_events([{"user_id": user, "item_id": item} for user, item in seen_pairs], backfill=True)
        version = client.build()["version"]
        summary = cluster.run_command("recommend-all", path, "--count", 1000)
        columns = pq.read_table(path).to_pydict()
        flags = {"versions": [version], "stale": False, "pool_degraded": any(columns["pool_degraded"])}
        assert summary == {"user_count": USER_COUNT, "row_count": len(all_pairs - seen_pairs)} | flags
        assert set(zip(columns["version"], columns["stale"], strict=True)) == {(version, False)}
        assert sorted(zip(columns["user_id"], columns["item_id"], strict=True)) == sorted(all_pairs - seen_pairs)
        assert columns["rank"] == [1, 2, 3, 4] * USER_COUNT

        assert "u2i2i" in run_cli("recommend-all", path, "--sources", "x", "--url", cluster.url).stderr
        client.delete_users("0")
        assert "run `coengage build`" in run_cli("recommend-all", path, "--url", cluster.url).stderr
        assert list(path.parent.iterdir()) == [path]
        assert pq.read_table(path).to_pydict() == columns
