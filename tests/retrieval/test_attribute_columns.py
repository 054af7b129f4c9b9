"""Attribute files from the build's stages, with later changes in the live state, against plain Python."""

import random

import numpy as np
import pytest

from coengage.build import attribute_columns
from coengage.config.build import BuildConfig
from coengage.core.array_file import map_arrays
from coengage.core.errors import CorruptFileError
from coengage.index.attributes.columns import MAX_MEMBER_COUNT
from coengage.index.validation import validate_shard
from coengage.retrieval.local_engine import LocalEngine
from coengage.retrieval.options import parse_options
from coengage.retrieval.requests import Request
from tests.retrieval.conftest import RANKING, Deployment
from tests.support.attribute_columns import add_attribute_columns
from tests.support.attribute_reference import ReferenceAttributes, create_attributes
from tests.support.serving_files import Graph, create_catalog_graph, write_file, write_graph

# The number of each attribute's values, and how many an item may have. They need all kinds of code and of set.
ATTRIBUTES = {"country": (4, [0, 2]), "category": (40, [0, 1, 1]), "store": (70, [30]), "tag": (400, [0, 1, 2, 60])}
CATALOG = create_catalog_graph()
ITEM_IDS = [*CATALOG.items[:300], *CATALOG.items[-300:], *(f"new-{number}" for number in range(200))]
SMALL_TASKS = BuildConfig(task_memory=1 << 20)


def generate_upsert(generator, item_count, extra_value_count=0):
    return create_attributes(
        {
            item_id: {
                name: generator.sample(range(value_count + extra_value_count), generator.choice(lengths))
                for name, (value_count, lengths) in ATTRIBUTES.items()
                if generator.random() < 0.9
            }
            for item_id in generator.sample(ITEM_IDS, item_count)
        }
    )


@pytest.fixture
def deploy_columns(tmp_path):
    def create_deployment(tables, graph=CATALOG, engine_options=None, **build_options):
        manifest = write_graph(graph, tmp_path, ranking=RANKING)
        manifest = add_attribute_columns(manifest, tmp_path, tables, **build_options)
        validate_shard(manifest, 0, tmp_path)
        deployment = Deployment(LocalEngine(manifest, tmp_path, **engine_options or {}))
        deployment.manifest, deployment.live = manifest, deployment.engine.engines[0].shard.live
        return deployment

    return create_deployment


def get_matches(deployment, **options):
    return deployment.get_items(**parse_options({"count": 1000} | options, {}))


@pytest.mark.parametrize(("seed", "config", "partition_count"), [(0, None, 1), (1, SMALL_TASKS, 2), (2, None, 16)])
def test_filters_and_limits_match_reference_before_and_after_changes(deploy_columns, seed, config, partition_count):
    generator, reference = random.Random(seed), ReferenceAttributes()
    tables = [generate_upsert(generator, 500) for _ in range(3)]
    deployment = deploy_columns(tables, config=config, partition_count=partition_count)
    for _ in range(3):
        for table in tables:
            reference.apply_attributes(table)
        for name, (value_count, _) in ATTRIBUTES.items():
            for value in map(str, range(0, value_count + 40, 1 + value_count // 50)):
                assert set(get_matches(deployment, filter={name: value})) == reference.list_members(name, [value])
        for _ in range(20):
            names = generator.choices(list(ATTRIBUTES), k=3)
            included, excluded = ({name: generator.sample(range(ATTRIBUTES[name][0]), 2)} for name in names[:2])
            options, limits = {"filter": included, "exclude_filter": excluded}, {names[2]: generator.choice([1, 9])}
            request, matches = Request(**parse_options(options, {})), get_matches(deployment, **options)
            assert set(matches) == reference.select_matches(request, ITEM_IDS)
            request = request._replace(**parse_options({"max_per_value": limits}, {}))
            assert get_matches(deployment, **options, max_per_value=limits) == reference.apply_options(request, matches)
        deployment.engine.apply_attributes(table := generate_upsert(generator, 200, 40))
        tables = [table]


def test_files_do_not_depend_on_the_threads_nor_responses_on_the_partitions(deploy_columns):
    tables = [generate_upsert(random.Random(0), 700)]
    first, second = (deploy_columns(tables, thread_count=count) for count in (1, 3))
    assert first.manifest.common_files == second.manifest.common_files
    third = deploy_columns(tables, config=SMALL_TASKS, partition_count=4)
    assert len(third.manifest.common_files) > len(first.manifest.common_files)
    assert get_matches(third, filter={"store": [1, 2]}) == get_matches(first, filter={"store": [1, 2]})


def test_unchanged_values_take_no_live_memory(deploy_columns):
    table = generate_upsert(random.Random(0), 700)
    deployment = deploy_columns([table])
    size = deployment.live.attributes.terms.arena.usage.size
    deployment.engine.apply_attributes(table)
    assert deployment.live.attributes.terms.arena.usage.size == size < 1000


@pytest.mark.parametrize(("values", "expected_width"), [([[0]], 1), ([[0], [1], [2]], 2), ([[0, 1], [2, 3, 4]], 5)])
def test_codes_have_the_width_that_the_values_need(deploy_columns, tmp_path, values, expected_width):
    items = {item_id: {"a": values[number % len(values)]} for number, item_id in enumerate(ITEM_IDS)}
    files = [
        map_arrays(tmp_path / file.name) for file in deploy_columns([create_attributes(items)]).manifest.common_files
    ]
    assert {int(arrays["attributes.0.width"][0]) for arrays in files if "attributes.keys" in arrays} == {expected_width}


def test_name_without_values_is_not_in_the_version(deploy_columns):
    tables = [
        create_attributes({"item-0": {"kept": [1], "removed": [1]}}),
        create_attributes({"item-0": {"removed": []}}),
    ]
    assert deploy_columns(tables).manifest.attribute_names == ["kept"]
    assert deploy_columns(tables[1:]).manifest.attribute_names == []


def test_value_with_more_items_than_members_keeps_its_best_and_stays_full_as_items_leave(deploy_columns):
    new_items = [f"new-{number}" for number in range(2 * MAX_MEMBER_COUNT)]
    graph = Graph([*new_items, "first", "second"], {}, popular={"first": 2, "second": 1})
    deployment = deploy_columns([create_attributes({item_id: {"country": ["DE"]} for item_id in graph.items})], graph)
    assert get_matches(deployment, filter={"country": "DE"})[:2] == ["first", "second"]
    deployment.set_attributes({item_id: {"country": []} for item_id in ["first", *new_items[:-990]]})
    deployment.set_attributes({"first": {"country": ["DE"]}})
    assert set(get_matches(deployment, filter={"country": "DE"})) == {*new_items[-990:], "first", "second"}


@pytest.mark.parametrize("is_live", [False, True])
@pytest.mark.parametrize("common_values", [["common"], ["common", *range(40)], [*range(200), "common"]])
def test_fill_finds_rare_items_among_the_least_popular(deploy_columns, is_live, common_values):
    item_ids = [f"item-{number}" for number in range(12_000)]
    graph = Graph(item_ids, {}, popular={item_id: 1 / (1 + rank) for rank, item_id in enumerate(item_ids)})
    items = {item_id: {"a": common_values} for item_id in item_ids} | {"item-9000": {"a": ["rare"]}, "item-9001": {}}
    deployment = deploy_columns([] if is_live else [create_attributes(items)], graph)
    deployment.set_attributes((items if is_live else {}) | {"item-11999": {"a": ["later", "latest"]}})
    expected = ["item-9000", "item-9001", "item-11999"]
    assert get_matches(deployment, exclude_filter={"a": "common"}) == expected
    assert get_matches(deployment, max_per_value={"a": 1}) == ["item-0", *expected]
    deployment.set_attributes({"item-8000": {"a": ["rare"]}})
    assert get_matches(deployment, exclude_filter={"a": common_values}) == ["item-8000", *expected]


def test_attribute_that_exceeds_the_budget_is_flagged_and_the_others_stay(deploy_columns, monkeypatch):
    monkeypatch.setattr(attribute_columns, "_MIN_COLUMN_BUDGET", 0)
    items = {f"item-{number}": {"title": [f"{number:0200}"], "type": [number % 2]} for number in range(400)}
    deployment = deploy_columns([create_attributes(items)], version_memory=50_000)
    response = deployment.recommend("reader", exclude_filter=[b"title:other"])
    assert response["pool_degraded"] and response["items"] and items.keys().isdisjoint(response["items"])
    response = deployment.recommend("reader", filter=[b"type:1"], count=1000)
    assert (len(response["items"]), response["pool_degraded"]) == (200, False)


def test_version_has_no_columns_if_the_registered_ids_exceed_the_budget(deploy_columns, monkeypatch):
    monkeypatch.setattr(attribute_columns, "_MIN_COLUMN_BUDGET", 0)
    table = create_attributes({f"{number:0200}": {"type": [1]} for number in range(400)})
    manifests = (deploy_columns([table], version_memory=size).manifest for size in (50_000, 500_000))
    assert [(manifest.attribute_offset, manifest.attribute_names) for manifest in manifests] == [(0, []), (1, ["type"])]


def test_change_that_does_not_fit_never_leaves_the_built_value_in_force(deploy_columns):
    table = create_attributes({item_id: {"type": ["safe"]} for item_id in CATALOG.items})
    deployment = deploy_columns([table])
    deployment.live.attributes.terms.arena.usage.is_full = True
    deployment.set_attributes({"item-0": {"type": ["adult"]}})
    for options in ({"filter": [b"type:safe"]}, {"exclude_filter": [b"type:adult"]}):
        response = deployment.recommend("reader", **options)
        assert response["pool_degraded"] and len(response["items"]) == 200 and "item-0" not in response["items"]


@pytest.mark.parametrize("name", ["codes", "sets", "members", "member_offsets", "directory", "term_offsets", "width"])
def test_malformed_array_is_refused(deploy_columns, tmp_path, name):
    manifest, name = deploy_columns([generate_upsert(random.Random(0), 700)]).manifest, f"attributes.3.{name}"
    files = [map_arrays(tmp_path / file.name) for file in manifest.common_files]
    index = next(index for index, arrays in enumerate(files) if name in arrays)
    malformed = np.full_like(files[index][name], np.iinfo(files[index][name].dtype).max)
    manifest.common_files[index] = write_file(tmp_path, "malformed", files[index] | {name: malformed})
    with pytest.raises(CorruptFileError, match="'tag' is malformed"):
        validate_shard(manifest, 0, tmp_path)
