import numpy as np
import pytest

from coengage import Client, InvalidInputError, Recommender
from coengage.build.executors.local_executor import LocalStore
from coengage.build.local_build import build_locally
from coengage.build.tables import read_pieces
from coengage.config import parse_config
from coengage.events.tables import read_event_table
from coengage.model.encoder import NeighborEncoder
from tests.support.cluster import LocalCluster, run_cli

EVENTS = [
    {"user_id": f"usér-{group}-{user}", "item_id": f"item-{group}-{item}"}
    for group in range(100)
    for user in range(10)
    for item in range(user, user + 30)
]
UNTUNED = {"ranking": {"tune": False}}
SUFFIX_ENCODER = "tests.support.custom_encoders:SuffixEncoder"


@pytest.mark.parametrize("is_training_early", [False, True])
def test_encoder_reads_the_ids_of_nodes_and_neighbors(monkeypatch, is_training_early):
    seen_ids, edge_counts = set(), []

    def check_ids(nodes):
        is_item, _, _, item_neighbors, user_neighbors = nodes
        ids = nodes.ids.to_pylist()
        assert [node_id.startswith("item") for node_id in ids] == is_item.tolist()
        for prefix, lists, read_ids in (
            ("item", item_neighbors, nodes.read_item_ids),
            ("usér", user_neighbors, nodes.read_user_ids),
        ):
            assert np.diff(lists.offsets).all()
            expected = np.repeat([f"{prefix}-{node_id.split('-')[1]}" for node_id in ids], np.diff(lists.offsets))
            assert [node_id.rpartition("-")[0] for node_id in read_ids(lists.indexes).to_pylist()] == list(expected)
        seen_ids.update(ids)

    class CheckingEncoder(NeighborEncoder):
        @classmethod
        def fit(cls, records, seed):
            check_ids(records.nodes)
            edge_counts.append(len(records.weights))
            return super().fit(records, seed)

        def encode(self, nodes):
            check_ids(nodes)
            return super().encode(nodes)

    monkeypatch.setattr("tests.support.custom_encoders.CheckingEncoder", CheckingEncoder, raising=False)
    if is_training_early:
        monkeypatch.setattr("coengage.build.pipeline.MIN_EARLY_TRAINING_NODES", 0)
    settings = {"encoder": "tests.support.custom_encoders:CheckingEncoder", "record_count": 800}
    Recommender.fit(EVENTS, UNTUNED | {"build": settings})
    assert seen_ids == {node_id for event in EVENTS for node_id in event.values()}
    assert edge_counts == [800]


def test_embeddings_by_id_decide_the_clusters():
    settings = {"encoder": SUFFIX_ENCODER, "encoder_options": {"suffix": "-3"}}
    recommender = Recommender.fit(EVENTS[:3900], UNTUNED | {"build": settings})
    items = recommender.recommend("usér-0-3", 20, sources=["u2u2i"]).items
    recommender.send_events([{"user_id": f"usér-{group}-3", "item_id": "trend"} for group in range(1, 13)])
    assert all(3 <= int(item_id.rpartition("-")[2]) < 33 for item_id in items)
    assert recommender.recommend("usér-0-3", sources=["u2u2i"]).items[0] == "trend"


def test_encoder_receives_its_previous_version_until_the_options_change(tmp_path):
    manifest, versions = None, []
    for suffix in "1112":
        config = parse_config(UNTUNED | {"build": {"encoder": SUFFIX_ENCODER, "encoder_options": {"suffix": suffix}}})
        manifest = build_locally(read_event_table(EVENTS[:100]), config, tmp_path, previous=manifest)
        versions += read_pieces(LocalStore(tmp_path, ""), manifest.models.encoder)["version"].tolist()
    assert versions == [1, 2, 3, 1]


@pytest.mark.parametrize(
    ("settings", "message"),
    [({"encoder": "missing:Encoder"}, "PYTHONPATH"), ({"encoder_options": {"a": 1}}, "no parameter named options")],
)
def test_build_checks_the_encoder_before_it_reads_events(tmp_path, settings, message):
    with pytest.raises(InvalidInputError, match=message):
        build_locally(read_event_table(EVENTS[:100]), parse_config({"build": settings}), tmp_path)
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize("command", ["up", "worker"])
def test_missing_encoder_fails_the_start_up(tmp_path, command):
    config_path, data_directory = tmp_path / "config.toml", tmp_path / "data"
    config_path.write_text(f'build.encoder = "missing:Encoder"\nnode.data_directory = "{data_directory}"')
    arguments = ["up", "--data-directory", data_directory] if command == "up" else ["node", "worker"]
    result = run_cli(*arguments, "--config", config_path)
    assert result.returncode and "cannot import build.encoder='missing:Encoder'" in result.stderr
    assert not data_directory.exists()


def test_cluster_fits_once_per_build_and_survives_forks(tmp_path, monkeypatch, pytestconfig):
    monkeypatch.setenv("PYTHONPATH", str(pytestconfig.rootpath))
    log_path = tmp_path / "fits.log"
    options = {"log": str(log_path), "seconds": 7}  # Other single tasks are duplicated after 5 s.
    settings = {
        "encoder": "tests.support.custom_encoders:SlowForkingEncoder",
        "encoder_options": options,
        "exportable_versions": 0,
    }
    with (
        LocalCluster(tmp_path / "cluster", UNTUNED | {"build": settings}, shards=1, replicas=1, workers=2) as cluster,
        Client(cluster.url) as client,
    ):
        description = (cluster.data_directory / "cluster.json").read_text()
        client.send_events(EVENTS[:300], backfill=True)
        for _ in range(3):
            client.build()
        assert log_path.read_text().split() == ["first", "continued", "continued"]
        assert (cluster.data_directory / "cluster.json").read_text() == description  # It lists the process IDs.
