"""Every route of the public port. To add one, write its handler, list it here, and describe it in docs/api.md."""

from coengage.core.results import RecommendationBatch, Recommendations, SimilarItems, SimilarUsers
from coengage.events.decoding import JSON_MEDIA_TYPE, describe_event_bodies
from coengage.events.item_decoding import MAX_ITEM_BODY_BYTES, describe_item_bodies
from coengage.events.schema import MAX_BODY_BYTES
from coengage.follow.messages import FOLLOW_PATH
from coengage.roles.server.app import event_routes as events
from coengage.roles.server.app import follow_routes as follow
from coengage.roles.server.app import import_routes as imports
from coengage.roles.server.app import item_routes as items
from coengage.roles.server.app import monitoring_routes as monitoring
from coengage.roles.server.app import order_routes as order
from coengage.roles.server.app import page_routes as page
from coengage.roles.server.app import retraction_routes as retractions
from coengage.roles.server.app import retrieval_routes as retrieval
from coengage.roles.server.app import user_routes as users
from coengage.roles.server.app import version_routes as versions
from coengage.roles.server.http.route import ADMIN, ANY_KEY, PUBLIC, READ, WRITE, Route
from coengage.roles.server.runtime.metrics import UNKNOWN_ROUTE

_RECOMMENDATIONS, _ITEMS = {JSON_MEDIA_TYPE: Recommendations}, {JSON_MEDIA_TYPE: SimilarItems}
_USERS = {JSON_MEDIA_TYPE: SimilarUsers}
_ID_LIST_BYTES = 8 << 20  # MAX_DIRECTIVE_IDS of the longest IDs, with every non-ASCII character escaped.

ROUTES = (
    Route(
        "GET", "/v1/recommendations", READ, retrieval.get_recommendations, "batcher", response_types=_RECOMMENDATIONS
    ),
    Route(
        "POST", "/v1/recommendations", READ, retrieval.query_recommendations, "batcher", response_types=_RECOMMENDATIONS
    ),
    Route(
        "POST",
        "/v1/recommendations/batch",
        READ,
        retrieval.recommend_batch,
        "read",
        response_limit=retrieval.MAX_BATCH_RESPONSE_BYTES,
        response_types={JSON_MEDIA_TYPE: RecommendationBatch},
    ),
    Route("GET", "/v1/similar-items", READ, retrieval.get_similar_items, "batcher", response_types=_ITEMS),
    Route("POST", "/v1/similar-items", READ, retrieval.query_similar_items, "batcher", response_types=_ITEMS),
    Route("GET", "/v1/similar-users", READ, retrieval.get_similar_users, "read", concurrency=64, response_types=_USERS),
    Route("GET", "/v1/explain", READ, retrieval.explain_recommendations, "read", concurrency=4),
    Route("POST", "/v1/explain", READ, retrieval.explain_query, "read", concurrency=4),
    Route(
        "POST",
        "/v1/events",
        WRITE,
        events.send_events,
        "ingest",
        body_limit=MAX_BODY_BYTES,
        error_statuses=(413, 415),
        get_body_types=describe_event_bodies,
    ),
    Route(
        "POST",
        "/v1/items",
        WRITE,
        items.upsert_items,
        "ingest",
        body_limit=MAX_ITEM_BODY_BYTES,
        error_statuses=(413, 415),
        get_body_types=describe_item_bodies,
    ),
    Route("GET", "/v1/items", WRITE, items.get_item),
    Route("GET", "/v1/items/hidden", WRITE, items.list_hidden_items),
    Route("POST", "/v1/items/hide", WRITE, events.hide_items, body_limit=_ID_LIST_BYTES),
    Route("POST", "/v1/items/unhide", WRITE, events.unhide_items, body_limit=_ID_LIST_BYTES),
    Route("GET", "/v1/time", ANY_KEY, order.get_time),
    Route("POST", "/v1/writes/cancel", WRITE, order.cancel_writes),
    Route("POST", "/v1/users/delete", ADMIN, events.delete_users, body_limit=_ID_LIST_BYTES),
    Route("POST", "/v1/users/export", ADMIN, users.export_user),
    Route("POST", "/v1/retractions", ADMIN, retractions.retract_events),
    Route("GET", "/v1/retractions", ADMIN, retractions.list_retractions),
    Route("POST", "/v1/imports", ADMIN, imports.start_import, status=202, error_statuses=(409,)),
    Route("GET", "/v1/imports", ADMIN, imports.get_import, error_statuses=(404,)),
    Route("POST", "/v1/imports/cancel", ADMIN, imports.cancel_import, error_statuses=(404,)),
    Route("POST", "/v1/held-graph/publish", ADMIN, versions.publish_held_graph, error_statuses=(409,)),
    Route("POST", "/v1/held-graph/discard", ADMIN, versions.discard_held_graph, error_statuses=(409,)),
    Route("POST", "/v1/builds", ADMIN, versions.start_build, status=202),
    Route("POST", "/v1/rollback", ADMIN, versions.roll_back_version, error_statuses=(409,)),
    Route("GET", "/v1/export", ADMIN, versions.get_manifest, error_statuses=(409,)),
    Route(
        "GET",
        "/v1/export/files/{name}",
        ADMIN,
        versions.get_exported_file,
        error_statuses=(404, 409, 410),
        response_types={versions.FILE_MEDIA_TYPE: bytes},
    ),
    Route("POST", FOLLOW_PATH, ADMIN, follow.follow_log, is_documented=False),
    Route("POST", "/v1/promote", ADMIN, follow.promote_follower, status=202, error_statuses=(409,)),
    Route("GET", "/v1/status", ANY_KEY, monitoring.get_status),
    Route("POST", "/v1/nodes/remove", ADMIN, monitoring.remove_down_node),
    Route("POST", "/v1/recover", ADMIN, monitoring.recover_storage, error_statuses=(409,)),
    Route("GET", "/metrics", ANY_KEY, monitoring.get_metrics, response_types={"text/plain": str}),
    Route("GET", "/healthz", PUBLIC, monitoring.check_liveness),
    Route("GET", "/readyz", PUBLIC, monitoring.check_readiness),
    # HAProxy's `option httpchk /readyz` sends OPTIONS.
    Route("OPTIONS", "/readyz", PUBLIC, monitoring.check_readiness, is_documented=False),
    Route("GET", "/openapi.json", PUBLIC, monitoring.get_openapi_document, is_documented=False),
    Route("GET", "/v1/traffic", ANY_KEY, page.get_traffic),
    Route("GET", "/v1/example-user", READ, page.get_example_user),
    Route("GET", "/", PUBLIC, monitoring.get_status_page, is_documented=False),
)
assert len(ROUTES) <= UNKNOWN_ROUTE
