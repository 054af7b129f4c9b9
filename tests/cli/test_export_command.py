import duckdb

from coengage import Client
from tests.support.cluster import LocalCluster, run_cli


def test_deleted_user_is_exported_only_on_request(tmp_path):
    def export_users(name, *options):
        result = cluster.run_command("export", "--output-directory", tmp_path / name, "--table", "codes", *options)
        codes = duckdb.read_parquet(f"{result['tables']['codes']}/*.parquet")
        return {user_id for (user_id,) in codes.filter("type = 'user'").project("id").fetchall()}

    with LocalCluster(tmp_path, shards=1, replicas=1, workers=1) as cluster, Client(cluster.url) as client:
        client.send_events([{"user_id": user_id, "item_id": "item"} for user_id in ("kept", "deleted")])
        client.build()
        client.delete_users("deleted")
        assert "run `coengage build`" in run_cli("export", "--output-directory", tmp_path, "--url", cluster.url).stderr
        assert export_users("forced", "--include-deleted") == {"kept", "deleted"}
        client.build()
        assert export_users("rebuilt") == {"kept"}
