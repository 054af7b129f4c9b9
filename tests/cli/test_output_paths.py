"""The paths and URLs to which commands write."""

import pyarrow.parquet as pq
import pytest
from pyarrow import fs

from coengage import Client, InvalidInputError, Recommender
from coengage.cli.output_location import list_output_names, stage_output
from coengage.config import parse_config
from tests.support.cluster import LocalCluster, run_cli
from tests.support.s3 import get_s3_url  # noqa: F401


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory, config = tmp_path_factory.mktemp("cluster"), {"ranking": {"tune": False}}
    with (
        LocalCluster(directory, config, shards=1, replicas=1, storage_nodes=1, workers=1) as cluster,
        Client(cluster.url, timeout=60) as client,
    ):
        client.send_events([{"user_id": name, "item_id": name} for name in "ab"])
        client.build()
        yield cluster


@pytest.fixture
def working_directory(tmp_path, monkeypatch):
    (directory := tmp_path / "working").mkdir()
    monkeypatch.chdir(directory)
    return directory


def read_s3_table(url):
    filesystem, path = fs.FileSystem.from_uri(url)
    return pq.read_table(path, filesystem=filesystem)


def test_relative_output_paths_may_have_a_colon(cluster, working_directory):
    """Arrow reads a relative path with a colon as a URI."""
    cluster.run_command("export", "--output-directory", "export-12:00")
    cluster.run_command("recommend-all", "batch-12:00/candidates.parquet")
    run_cli("generate", "--output-directory", "events-12:00", "--nodes", "1000")
    assert all(any((working_directory / f"{name}-12:00").rglob("*.parquet")) for name in ("export", "batch", "events"))


def test_outputs_are_uploaded_to_s3(cluster, working_directory, get_s3_url):  # noqa: F811
    arguments = "export", "--table", "embeddings", "--output-directory", get_s3_url("export")
    assert cluster.run_command(*arguments)["tables"] == {"embeddings": "s3://bucket/export/embeddings"}
    assert len(read_s3_table(get_s3_url("export/embeddings"))) == 4
    assert "already exists" in run_cli(*arguments, "--url", cluster.url).stderr
    row_count = cluster.run_command("recommend-all", get_s3_url("a.parquet"))["row_count"]
    assert len(read_s3_table(get_s3_url("a.parquet"))) == row_count > 0
    assert "is not a file" in run_cli("recommend-all", get_s3_url("export"), "--url", cluster.url).stderr
    assert "an s3:// URL" in run_cli("recommend-all", "gs://bucket/a.parquet", "--url", cluster.url).stderr
    assert not any(working_directory.iterdir())


def test_parts_of_a_generated_log_share_an_s3_directory(working_directory, get_s3_url):  # noqa: F811
    def generate_part(index):
        return run_cli("generate", "--output-directory", get_s3_url("log"), "--nodes=126000", "--part", index, 2)

    assert [generate_part(index).returncode for index in (2, 1)] == [0, 0]
    assert "already holds a generated log" in generate_part(1).stderr
    assert len(read_s3_table(get_s3_url("log"))["user_id"].unique()) == round(0.31 * 126_000)
    assert not any(working_directory.iterdir())


def test_failed_upload_leaves_no_part_of_a_table(get_s3_url):  # noqa: F811
    with pytest.raises(OSError), stage_output(get_s3_url("export")) as directory:
        (directory / "a.parquet").write_text("a")
        (deep_directory := directory.joinpath(*["b" * 250] * 5)).mkdir(parents=True)  # A key has at most 1,024 bytes.
        (deep_directory / "b.parquet").write_text("b")
    assert list_output_names(get_s3_url("export")) == []


@pytest.mark.parametrize(
    "arguments",
    [
        ["init", "--output-directory"],
        ["init", "--output-directory", "nodes", "--data-directory"],
        ["up", "--data-directory"],
        ["consume", "kafka://127.0.0.1:1/events", "--dead-letter-file"],
    ],
)
def test_url_is_refused_as_a_local_path(working_directory, arguments):
    assert "expected a local path" in run_cli(*arguments, "s3://bucket/output").stderr
    assert not any(working_directory.iterdir())


def test_url_is_refused_by_save_and_by_settings(working_directory):
    recommender = Recommender.fit([{"user_id": "a", "item_id": "b"}], config={"ranking": {"tune": False}})
    with pytest.raises(InvalidInputError, match="expected a local path"):
        recommender.save("s3://bucket/model")
    with pytest.raises(InvalidInputError, match="expected a local path"):
        parse_config({"log": {"merged_directory": "s3://bucket/merged"}})
