from coengage.retrieval import engine
from coengage.retrieval.batch_ranking import rank_requests
from coengage.retrieval.requests import U2I2I
from tests.support.live_events import NOW_MS
from tests.support.serving_files import Graph, create_catalog_graph


def get_similar_items(deployment, item_id):
    return deployment.engine.find_similar_items(item_id.encode(), 1000).ids


def test_one_new_account_gives_new_items_neighbors(deploy):
    deployment = deploy(established_degree=16)
    deployment.send_events([("visitor", item_id) for item_id in ("first", "second", "third")])
    assert deployment.get_items(seed_items=["first"], sources=U2I2I) == ["second", "third"]
    assert get_similar_items(deployment, "second") == ["third", "first"]
    deployment.send_events([("other-visitor", "third")])
    assert deployment.get_items("other-visitor", sources=U2I2I) == ["second"]
    deployment.hide_items(["third"])
    assert get_similar_items(deployment, "second") == ["first"]


def test_live_neighbors_follow_those_of_the_graph(deploy):
    deployment = deploy()
    expected = get_similar_items(deployment, "other-seed")
    deployment.send_events([(f"user-{user}", item_id) for user in range(50) for item_id in ("other-seed", "new")])
    assert get_similar_items(deployment, "other-seed") == [*expected, "new"]


def test_live_neighbors_precede_the_last_items_of_the_hop(deploy):
    graph = create_catalog_graph()
    graph.item_lists["other-seed"], graph.pruned_shares["other-seed"] = {"seed": 1}, 0.5
    deployment = deploy(graph)
    extended = get_similar_items(deployment, "other-seed")
    assert extended[0] == "seed" and set(extended[1:]) == set(graph.item_lists["seed"])
    deployment.send_events([("user-1", item_id) for item_id in ("other-seed", extended[-1])])
    assert get_similar_items(deployment, "other-seed") == [*extended[:160], extended[-1], *extended[160:-1]]


def test_events_that_the_version_has_read_fill_the_queues_again(deploy):
    graph = Graph(["tent", "stove"], {"ana": [("stove", 1, NOW_MS - 1000), ("tent", 1, NOW_MS - 9000)]})
    deployment = deploy(graph, log_offset=5)
    deployment.send_events([("ana", "stove")], timestamp=NOW_MS - 1000, offset=5)
    assert deployment.get_items(seed_items=["tent"], sources=U2I2I) == ["stove"]


def test_items_that_share_a_queue_keep_their_own_neighbors(deploy):
    deployment = deploy(Graph(["old"], {}))
    deployment.send_events([(f"user-{user}", f"{name}-{user}") for user in range(5000) for name in "ab"])
    results = [deployment.get_items(seed_items=[f"a-{user}"], sources=U2I2I) for user in range(300)]
    assert all(items in ([], [f"b-{user}"]) for user, items in enumerate(results))
    assert sum(map(len, results)) > 280


def test_deletion_removes_only_its_users_pairs(deploy):
    deployment = deploy()
    deployment.send_events(
        [("reader", "private"), ("reader", "popular-9"), ("user-1", "seed"), ("user-1", "public")], offset=1
    )
    assert set(get_similar_items(deployment, "seed")[500:]) == {"private", "popular-9", "public"}
    deployment.delete_users(["reader"], offset=2)
    assert get_similar_items(deployment, "seed")[500:] == ["public"]
    assert get_similar_items(deployment, "private") == get_similar_items(deployment, "popular-9") == []


def test_new_accounts_do_not_start_a_trend_but_established_users_do(deploy):
    graph, users = create_catalog_graph(), [f"user-{number}" for number in range(20)]
    graph.histories.update({user_id: [(f"popular-{900 + number}", 1, 0) for number in range(8)] for user_id in users})
    deployment = deploy(graph, established_degree=8)
    deployment.send_events([(f"new-{user_id}", item_id) for user_id in users for item_id in ("item-7", "promoted")])
    deployment.send_events([(user_id, "genuine") for user_id in users])
    for user_id in "unknown", "reader":
        items = deployment.get_items(user_id)
        assert "genuine" in items[:30] and "promoted" not in items


def test_similar_items_discount_bestsellers(deploy):
    histories = {f"user-{user}": [("bananas", 1, 0), *[("sauce", 1, 0)] * (user < 30)] for user in range(1000)}
    graph = Graph(["pasta", "bananas", "sauce"], histories, item_lists={"pasta": {"bananas": 1, "sauce": 0.6}})
    deployment = deploy(graph)
    assert get_similar_items(deployment, "pasta") == ["sauce", "bananas"]
    assert deployment.get_items(seed_items=["pasta"], sources=U2I2I) == ["bananas", "sauce"]


def test_seed_items_lead_a_long_history(deploy):
    history = [(f"bought-{number}", 1, 0) for number in range(40)]
    item_lists = {item_id: {"usual": 1} for item_id, *_ in history} | {"pasta": {"sauce": 1, "bought-1": 1}}
    deployment = deploy(Graph([*item_lists, "usual", "sauce"], {"customer": history}, item_lists=item_lists))
    assert deployment.get_items("customer", seed_items=["pasta"], sources=U2I2I) == ["sauce", "usual"]


def test_an_excluded_item_that_gets_its_key_after_the_lookup_stays_excluded(deploy, monkeypatch):
    deployment = deploy()

    def send_events_and_rank(*arguments):
        deployment.send_events([("visitor", item_id) for item_id in ("other-seed", "excluded", "permitted")])
        rank_requests(*arguments)

    monkeypatch.setattr(engine, "rank_requests", send_events_and_rank)
    items = deployment.get_items(seed_items=["other-seed"], exclude_items=["excluded"], sources=U2I2I)
    assert "permitted" in items and "excluded" not in items
