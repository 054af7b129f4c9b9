import json
import random

import pytest
from hypothesis import Phase, example, given, settings
from hypothesis import strategies as st

from coengage.config.ranking import RankingConfig
from coengage.index import lists
from coengage.retrieval.local_engine import LocalEngine
from coengage.retrieval.options import parse_options
from coengage.retrieval.requests import Request
from tests.support.attribute_columns import add_attribute_columns
from tests.support.attribute_reference import create_attributes
from tests.support.fusion_reference import create_random_network
from tests.support.live_events import NOW_MS, create_events, create_hides
from tests.support.retrieval_reference import ReferenceEngine
from tests.support.serving_files import generate_graph, write_graph

NEW_ITEMS = ['new "item"', "n" * 256, *(f"new-item-{number}" for number in range(40))]
RANKINGS = st.builds(
    RankingConfig,
    entry_budget=st.sampled_from([4096, 256, 32768]),
    seed_rank_limit=st.sampled_from([48, 3, 256]),
    probe_weight=st.sampled_from([0.5, 0]),
    popular_weight=st.sampled_from([0.1, 0, 20]),
    head_limit=st.sampled_from([1, 0.01]),
    trending_weight=st.sampled_from([0.1, 0]),
    trending_shares=st.sampled_from([(0.6, 0.25, 0.15, 0), (0, 0.1, 0, 1)]),
    trending_min_users=st.sampled_from([2, 1]),
    item_queue_weight=st.sampled_from([0.2, 0, 5]),
    seed_age_exponent=st.sampled_from([0, 0.5]),
    fusion=st.none() | st.integers(0, 9).map(create_random_network),
)


def choose_skewed(generator, values):
    return values[int(len(values) * generator.random() ** 4)]


def generate_traffic(graph, seed, event_count):
    """Yield (events, now_ms, requests) for steps that span more than the pool window."""
    generator = random.Random(seed)
    users = [*graph.histories, *(f"new-user-{number}" for number in range(event_count))]
    items = generator.sample(graph.items + NEW_ITEMS, len(graph.items))
    live_items = items[:200]  # All can trend, so that no tie decides which do.
    now_ms = NOW_MS
    for elapsed_ms in (0, 2_000, 70_000, 850_000):
        now_ms += elapsed_ms
        events = [
            {
                "user_id": choose_skewed(generator, users) if generator.random() < 0.5 else generator.choice(users),
                "item_id": choose_skewed(generator, live_items),
                "event_type": generator.choice(["click", "purchase", "added-later"]),
                "timestamp": generator.choice([now_ms] * 8 + [now_ms - 10**8, now_ms + 10**8, 5000])
                - generator.randrange(50),
            }
            for _ in range(event_count)
        ]
        requests = [user.encode() for user in ["unknown", users[0], *generator.sample(users[:80], 4)]] + [
            Request(
                generator.choice(["", *users[:70]]).encode(),
                count=generator.choice([1, 10, 200, 1000]),
                sources=generator.randint(1, 7),
                exclude_seen=generator.random() < 0.7,
                seed_items=[item.encode() for item in generator.choices(items, k=generator.choice([0, 0, 1, 30]))],
                exclude_items=[item.encode() for item in generator.choices(items, k=generator.choice([0, 300]))],
            )
            for _ in range(6)
        ]
        yield create_events(events + events[:10], acknowledged_at=now_ms), now_ms, requests


@settings(max_examples=15, phases=[Phase.generate])
@given(seed=st.integers(0, 1000), ranking=RANKINGS, event_count=st.sampled_from([3000, 100, 0]))
@example(seed=0, ranking=RankingConfig(fusion=create_random_network(0), seed_age_exponent=0.5), event_count=3000)
@example(seed=1, ranking=RankingConfig(fusion=create_random_network(1), head_limit=0.01), event_count=3000)
@example(seed=1, ranking=RankingConfig(fusion=create_random_network(1), soft_head_limit=0.01), event_count=3000)
@example(seed=2, ranking=RankingConfig(soft_head_limit=0.01, entry_budget=256), event_count=100)
@example(seed=233, ranking=RankingConfig(seed_rank_limit=48), event_count=1000)  # A strong event arrives late.
@example(seed=3, ranking=RankingConfig(fusion=create_random_network(3, depth=64)), event_count=3000)
@example(seed=4, ranking=RankingConfig(fusion=create_random_network(1, 100), soft_head_limit=0.01), event_count=3000)
def test_responses_match_reference(tmp_path_factory, seed, ranking, event_count):
    graph, directory = generate_graph(seed), tmp_path_factory.mktemp("graph")
    manifest = write_graph(graph, directory, ranking=ranking, established_degree=[1, 2, 16][seed % 3])
    engine, reference = LocalEngine(manifest, directory), ReferenceEngine(manifest, directory)
    for events, now_ms, requests in generate_traffic(graph, seed, event_count):
        engine.apply_events(events, now_ms)
        reference.apply_events(events, now_ms)
        if now_ms > NOW_MS:
            hidden_items = random.Random(now_ms).sample(graph.items + NEW_ITEMS, 60)
            engine.apply_hides(create_hides(hidden_items))
            reference.hide_items(hidden_items)
        for request, body in zip(requests, engine.recommend(requests, now_ms), strict=True):
            reference.check_response(request, body, now_ms)


@settings(max_examples=8, phases=[Phase.generate])
@given(seed=st.integers(0, 1000), ranking=RANKINGS)
@example(seed=0, ranking=RankingConfig(fusion=create_random_network(0)))
@example(seed=1, ranking=RankingConfig(fusion=create_random_network(1, depth=64)))
def test_response_is_a_prefix_of_the_response_for_a_larger_count(tmp_path_factory, seed, ranking):
    graph, directory = generate_graph(seed), tmp_path_factory.mktemp("graph")
    engine = LocalEngine(write_graph(graph, directory, ranking=ranking), directory)
    engine.apply_hides(create_hides(graph.items[::7]))
    for events, now_ms, requests in generate_traffic(graph, seed, 300):
        engine.apply_events(events, now_ms)
        for request in requests[-6:]:
            counts = 1000, 1, 10, 199, 200, 350
            longest, *others = map(
                json.loads, engine.recommend([request._replace(count=count) for count in counts], now_ms)
            )
            for count, response in zip(counts[1:], others, strict=True):
                assert all(response[name] == longest[name][:count] for name in ("items", "scores", "sources"))


# The number of each attribute's values, and how many an item may have. They need all kinds of cell.
ATTRIBUTES = {"country": (4, [2]), "category": (40, [0, 1, 1, 1]), "tag": (400, [0, 1, 2, 60])}


def generate_attributes(generator, item_ids):
    return create_attributes(
        {
            item_id: {
                name: generator.sample(range(value_count), generator.choice(counts))
                for name, (value_count, counts) in ATTRIBUTES.items()
                if generator.random() < 0.95
            }
            for item_id in item_ids
        }
    )


def generate_filter(generator):
    names = generator.choices([*ATTRIBUTES, "unknown"], [9, 9, 9, 1], k=generator.choice([0, 1, 1, 2]))
    return {
        name: generator.choices(range(ATTRIBUTES.get(name, [0])[0] + 1), k=generator.choice([0, *[1, 2, 3] * 5]))
        for name in names
    }


@settings(max_examples=6, phases=[Phase.generate])
@given(seed=st.integers(0, 1000), ranking=RANKINGS, event_count=st.sampled_from([300, 0]))
@example(seed=1, ranking=RankingConfig(fusion=create_random_network(0), entry_budget=256), event_count=1000)
@example(  # A request has no entry of the item lists, and an item is twice in the trending source.
    seed=539,
    ranking=RankingConfig(fusion=create_random_network(0), entry_budget=4096, item_queue_weight=5, popular_weight=20),
    event_count=300,
)
def test_filtered_responses_match_reference_while_attributes_change(tmp_path_factory, seed, ranking, event_count):
    graph, directory, generator = generate_graph(seed), tmp_path_factory.mktemp("graph"), random.Random(seed)
    manifest = write_graph(graph, directory, 1 + seed % 2, ranking=ranking)
    engine, reference = LocalEngine(manifest, directory), ReferenceEngine(manifest, directory)
    for events, now_ms, requests in generate_traffic(graph, seed, event_count):
        item_ids = generator.sample(graph.items + NEW_ITEMS, 720 if now_ms == NOW_MS else 200)
        attributes = generate_attributes(generator, item_ids)
        for target in (engine, reference):
            target.apply_attributes(attributes)
            target.apply_events(events, now_ms)
        for base in [*map(Request, requests[1:4]), *requests[-4:]]:
            options = {"filter": generate_filter(generator), "exclude_filter": generate_filter(generator)}
            request = base._replace(**parse_options(options, {}))
            reference.check_response(request, engine.recommend([request], now_ms)[0], now_ms)

            limits = {name: generator.choice([1, 3, 90]) for name in generate_filter(generator)}
            fields = parse_options(options | {"max_per_value": limits}, {})
            limited = base._replace(**fields)
            variants = [request, request._replace(count=1000), limited, limited._replace(count=1000)]
            responses = list(map(json.loads, engine.recommend(variants, now_ms)))
            for response, longest in (responses[:2], responses[2:]):
                assert all(response[name] == longest[name][: base.count] for name in ("items", "scores", "sources"))
            unlimited_items = responses[1 if ranking.head_limit == 1 else 3]["items"]
            assert responses[3]["items"] == reference.attributes.apply_options(limited, unlimited_items)

            item_id = generator.choice(graph.items).encode()
            expected = reference.attributes.apply_options(limited, engine.find_similar_items(item_id, 1000).ids)
            assert engine.find_similar_items(item_id, 20, **fields).ids == expected[:20]


@pytest.mark.parametrize("index_bits", [26, 29, 31, 32])
def test_responses_match_reference_with_the_list_codings_of_large_graphs(tmp_path, monkeypatch, index_bits):
    monkeypatch.setattr(lists, "MIN_INDEX_BITS", index_bits)
    manifest = write_graph(graph := generate_graph(index_bits), tmp_path)
    engine, reference = LocalEngine(manifest, tmp_path), ReferenceEngine(manifest, tmp_path)
    _, now_ms, requests = next(iter(generate_traffic(graph, index_bits, 0)))
    for request, body in zip(requests, engine.recommend(requests, now_ms), strict=True):
        reference.check_response(request, body, now_ms)


@pytest.mark.parametrize("shard_count", [2, 3, 16, 40])
def test_responses_do_not_depend_on_the_shard_count(tmp_path, shard_count):
    graph = generate_graph(shard_count)
    manifest = write_graph(graph, tmp_path, build_id="single")
    single, reference = LocalEngine(manifest, tmp_path), ReferenceEngine(manifest, tmp_path)
    sharded = LocalEngine(write_graph(graph, tmp_path, shard_count), tmp_path)
    for events, now_ms, requests in generate_traffic(graph, shard_count, 3000 if 16 % shard_count == 0 else 0):
        for engine in (reference, single, sharded):
            engine.apply_events(events, now_ms)
        bodies = sharded.recommend(requests, now_ms)
        for request, body in zip(requests, bodies, strict=True):  # Counts are rounded in the order of the shards.
            reference.check_response(request, body, now_ms)
        if not events:
            assert single.recommend(requests, now_ms) == bodies
            assert single.explain(requests[-1], now_ms) == sharded.explain(requests[-1], now_ms)
    for item_id, user_id in zip(graph.items, graph.histories, strict=False):
        assert sharded.find_similar_items(item_id.encode(), 20) == single.find_similar_items(item_id.encode(), 20)
        assert sharded.find_similar_users(user_id.encode(), 20) == single.find_similar_users(user_id.encode(), 20)


@pytest.mark.parametrize("seed", range(2))
def test_filtered_responses_match_reference_with_built_attributes(tmp_path, seed):
    graph, generator = generate_graph(seed), random.Random(seed)
    manifest = write_graph(graph, tmp_path, ranking=RankingConfig(entry_budget=256))
    attributes = generate_attributes(generator, generator.sample(graph.items + NEW_ITEMS, 720))
    engine = LocalEngine(add_attribute_columns(manifest, tmp_path, [attributes]), tmp_path)
    reference = ReferenceEngine(manifest, tmp_path)
    reference.apply_attributes(attributes)
    for events, now_ms, requests in generate_traffic(graph, seed, 300):
        attributes = generate_attributes(generator, generator.sample(graph.items + NEW_ITEMS, 100))
        for target in (engine, reference):
            target.apply_attributes(attributes)
            target.apply_events(events, now_ms)
        for base in [*map(Request, requests[1:4]), *requests[-4:]]:
            options = {"filter": generate_filter(generator), "exclude_filter": generate_filter(generator)}
            request = base._replace(**parse_options(options, {}))
            reference.check_response(request, engine.recommend([request], now_ms)[0], now_ms)
