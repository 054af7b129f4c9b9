import tarfile
from pathlib import Path

import duckdb
import numpy as np
import pyarrow.parquet as pq
import pytest

from coengage.build.executors.local_executor import LocalExecutor, LocalStore
from coengage.build.export import GraphExport, add_omitted_files
from coengage.build.local_build import build_locally
from coengage.cli.export import TABLES
from coengage.config import Config, parse_config
from coengage.core.errors import InvalidInputError
from coengage.core.manifest import Manifest
from coengage.model.encoder import NeighborEncoder
from tests.support.graph_reference import create_topic_events


class CustomEncoder(NeighborEncoder):
    pass


def complete_manifest(manifest, directory, tables=TABLES):
    return add_omitted_files(LocalExecutor(LocalStore(directory, "export"), 2), manifest, tables)


@pytest.fixture(scope="module")
def database(tmp_path_factory):
    directory = tmp_path_factory.mktemp("export")
    events = create_topic_events(300, 60, 30_000)
    manifest = complete_manifest(build_locally(events, Config(), directory), directory)
    export = GraphExport(manifest, directory, record_neighbor_count=5)
    assert export.partition_count > 1
    with duckdb.connect() as connection:
        connection.register("events", events)
        for table in TABLES:
            for partition in range(export.partition_count):
                export.write_partition(table, partition, directory)
            connection.read_parquet(str(directory / table / "*.parquet")).create_view(table)
        yield connection


def query_rows(database, query):
    return sorted(database.sql(query).fetchall())


def test_user_item_edges_are_the_distinct_pairs(database):
    actual = "SELECT source_id, target_id FROM edges WHERE source_type = 'user' AND target_type = 'item'"
    assert query_rows(database, actual) == query_rows(database, "SELECT DISTINCT user_id, item_id FROM events")
    assert len(query_rows(database, "SELECT DISTINCT source_type, target_type FROM edges WHERE weight > 0")) == 4


@pytest.mark.parametrize("table", ["neighbors", "embeddings", "codes"])
def test_node_tables_have_each_node_with_its_degree(database, table):
    expected = """SELECT 'user', user_id, count(DISTINCT item_id) FROM events GROUP BY user_id
        UNION ALL SELECT 'item', item_id, count(DISTINCT user_id) FROM events GROUP BY item_id"""
    assert query_rows(database, f"SELECT type, id, degree FROM {table}") == query_rows(database, expected)


@pytest.mark.parametrize("side", ["source", "target"])
def test_records_are_the_join_of_edges_and_neighbors(database, side):
    edge = "source_type, source_id, target_type, target_id, weight"
    actual = f"SELECT {edge}, {side}_item_neighbors, {side}_user_neighbors, {side}_item_scores FROM records"
    expected = f"""SELECT {edge}, item_neighbors[:5], user_neighbors[:5], item_scores[:5]
        FROM edges JOIN neighbors ON type = {side}_type AND id = {side}_id"""
    assert query_rows(database, actual) == query_rows(database, expected)


def test_export_computes_the_embeddings_that_a_build_stores_only_for_a_custom_encoder(tmp_path):
    def list_checksums(manifest):
        return sorted(file.checksum for file in manifest.export_files if "-embeddings/" in file.name)

    events, ranking = create_topic_events(300, 60, 30_000), {"restart_probability": 0.4, "tune": False}
    configs = (
        {"ranking": ranking, "build": build} for build in ({}, {"encoder": "tests.build.test_export:CustomEncoder"})
    )
    default, custom = (
        build_locally(events, parse_config(config), tmp_path / str(index)) for index, config in enumerate(configs)
    )
    assert not list_checksums(default) and len(list_checksums(custom)) > 1
    assert list_checksums(complete_manifest(default, tmp_path / "0", ["embeddings"])) == list_checksums(custom)
    assert complete_manifest(custom, tmp_path / "1", ["embeddings"]) == custom
    assert complete_manifest(default, tmp_path / "0", ["edges", "codes"]) == default


def test_embeddings_have_unit_length_and_codes_have_levels(database):
    vectors = [vector for (vector,) in query_rows(database, "SELECT embedding FROM embeddings")]
    np.testing.assert_allclose(np.linalg.norm(vectors, axis=1), 1, atol=0.01)
    codes = query_rows(database, "SELECT DISTINCT code FROM codes")
    assert len(codes) == len(query_rows(database, "SELECT DISTINCT first_level, second_level FROM codes")) > 1


def test_version_of_release_0_5_1_gives_the_tables_of_that_release(tmp_path):
    """`journal/experiments/write_export_fixture.py` wrote the archive."""
    with tarfile.open(Path(__file__).with_name("export_0_5_1.tar.xz")) as archive:
        archive.extractall(tmp_path)
    manifest = Manifest.model_validate_json((tmp_path / "manifest.json").read_bytes())
    export = GraphExport(complete_manifest(manifest, tmp_path), tmp_path, record_neighbor_count=5)
    (output_directory := tmp_path / "output").mkdir()
    for table in TABLES:
        export.write_partition(table, 0, output_directory)
        assert pq.read_table(output_directory / table) == pq.read_table(tmp_path / table)
    with pytest.raises(InvalidInputError, match="export_format_version=3"):
        complete_manifest(manifest.model_copy(update={"export_format_version": 3}), tmp_path)
