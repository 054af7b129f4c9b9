"""`explain` names the seed items that the version lacks."""

from coengage import Recommender
from tests.support.sample_events import generate_group_events


def test_new_seed_item_is_named_until_it_is_hidden():
    model = Recommender.fit(generate_group_events(), {"ranking": {"tune": False}})
    user_ids = ["visitor", *(f"user-1-{index}" for index in range(8))]
    model.send_events([{"user_id": user_id, "item_id": "new"} for user_id in user_ids])
    requests = [{"seed_items": ["unknown", "new", "new"]}, {"user_id": "visitor"}]
    for request in requests:
        explanation = model.explain(sources="u2i2i", **request)
        assert explanation["seeds"] == ["new"]
        assert explanation["items"] and all(reasons == ["new"] for reasons in explanation["reasons"])
    assert model.explain("nobody", exclude_items=["new"])["seeds"] == []
    model.hide_items("new")
    for request in requests:
        explanation = model.explain(**request)
        assert not explanation["seeds"] and not any(explanation["reasons"])
