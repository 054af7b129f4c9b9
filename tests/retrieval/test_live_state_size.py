"""What takes the live state's memory, and the flag for whatever did not fit."""

from coengage.core.memory_division import LiveLimits
from coengage.retrieval.completeness import CompletenessCheck
from coengage.retrieval.requests import U2U2I, Request
from tests.support.live_events import NOW_MS
from tests.support.serving_files import create_catalog_graph

SMALL_RING = {"live_limits": LiveLimits(max_ring_bytes=0)}
CAMPING = [b"category:camping"]
TENTS = {f"tent-{number}": {"category": ["camping"]} for number in range(50)}
LARGE_CATALOG = {f"{number:0200}": {"category": ["other"]} for number in range(1000)}


def create_graph_with_users(user_ids):
    graph = create_catalog_graph()
    graph.histories |= {user_id: [("item-0", 1, 0)] for user_id in user_ids}
    return graph


def test_events_that_the_version_has_read_take_no_event_memory(deploy):
    user_ids = [f"{number:0200}" for number in range(1500)]
    deployment = deploy(create_graph_with_users(user_ids), engine_options=SMALL_RING, log_offset=5)
    deployment.send_events([(user_id, "item-0") for user_id in user_ids], NOW_MS - 100_000, offset=5)
    assert deployment.get_items("reader", sources=U2U2I) == ["item-0"]
    deployment.send_events([("reader", "item-0")], offset=6, event_type="purchase")
    response = deployment.recommend("reader")
    assert "item-0" not in response["items"] and not response["pool_degraded"]


def test_read_events_of_users_who_left_the_graph_take_no_event_memory(deploy):
    deployment = deploy(engine_options=SMALL_RING, log_offset=5)
    deployment.send_events([(f"{number:0200}", "item-0") for number in range(1500)], NOW_MS - 400_000, offset=5)
    deployment.send_events([("reader", "item-0")], offset=6, event_type="purchase")
    response = deployment.recommend("reader")
    assert "item-0" not in response["items"] and not response["pool_degraded"]


def test_read_event_without_a_block_is_in_the_pool_until_its_user_is_deleted(deploy):
    deployment = deploy(engine_options=SMALL_RING, log_offset=5)
    deployment.send_events([(f"{number:0200}", "item-0") for number in range(1500)], NOW_MS - 400_000, offset=4)
    user_ids = [f"expired-{number}" for number in range(50)]
    deployment.send_events([(user_id, "of-expired-user") for user_id in user_ids], NOW_MS - 100_000, offset=5)
    deployment.send_events([("visitor", "new-item")], offset=6)
    assert "of-expired-user" in deployment.get_items("visitor", sources=U2U2I)
    deployment.delete_users(user_ids, offset=7)
    assert "of-expired-user" not in deployment.get_items("visitor", sources=U2U2I)


def test_read_events_still_make_their_user_busy(deploy):
    deployment = deploy(log_offset=5)
    deployment.send_events([("user-0", f"item-{number}") for number in range(255)], offset=5)
    deployment.send_events([("user-0", "of-busy-user"), ("user-1", "of-other-user")], offset=6)
    response = deployment.recommend("reader", sources=U2U2I)
    scores = dict(zip(response["items"], response["scores"], strict=True))
    assert scores["of-busy-user"] < scores["of-other-user"] / 8


def test_catalog_without_events_leaves_the_memory_for_events(deploy):
    deployment = deploy(engine_options=SMALL_RING)
    deployment.set_attributes(LARGE_CATALOG | TENTS)
    deployment.send_events([("buyer", "tent-0")])
    response = deployment.recommend("buyer", filter=CAMPING)
    assert (set(response["items"]), response["pool_degraded"]) == (TENTS.keys() - {"tent-0"}, False)


def test_upsert_whose_id_does_not_fit_flags_its_attribute(deploy):
    deployment = deploy(engine_options={"live_limits": LiveLimits(1 << 18)})
    deployment.set_attributes(LARGE_CATALOG | TENTS)
    assert deployment.recommend("reader", filter=CAMPING)["pool_degraded"]


def test_members_that_do_not_fit_flag_their_attribute_on_every_route(deploy):
    deployment = deploy(engine_options={"live_limits": LiveLimits(1 << 17)})
    deployment.set_attributes({"first": {"category": ["camping"], "type": ["tent"]}})
    deployment.set_attributes({f"item-{number}": {"title": [f"{number:0200}"]} for number in range(400)})
    deployment.set_attributes(TENTS)
    check = CompletenessCheck(deployment.engine.engines[0].shard.live)
    for terms, expected in (CAMPING, True), ([b"type:tent"], False), ([], False):
        assert deployment.recommend("reader", filter=terms)["pool_degraded"] == expected
        assert check.lacks_records(Request(filter=terms)) == expected
