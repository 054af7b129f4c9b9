"""Batch and explained recommendations, and the description of the routes that the request processes answer."""

from typing import Annotated

import msgspec
from fastapi import FastAPI, Request, Response
from msgspec import Meta

from coengage.core.results import MAX_BATCH_USERS, RecommendationBatch, Recommendations, SimilarItems, SimilarUsers
from coengage.roles.server.app.openapi import Schema, create_json_response, describe_operation
from coengage.roles.server.context import ServerContext
from coengage.roles.server.http.parameters import (
    NodeId,
    RecommendationBody,
    RecommendationOptions,
    RecommendationQuery,
    SimilarItemsQuery,
    SimilarUsersQuery,
    parse_body,
    parse_query,
)


class BatchBody(RecommendationOptions, kw_only=True):
    user_ids: Annotated[list[NodeId], Meta(min_length=1, max_length=MAX_BATCH_USERS)]


class Explanation(Recommendations, frozen=True):
    cluster: Annotated[int | None, Meta(description="The user's cluster code, from which U2U2I draws.")]
    seeds: Annotated[list[str], Meta(description="The items from which U2I2I starts.")]
    reasons: Annotated[list[list[str]], Meta(description="For each item, the seeds that contribute most.")]


def add_retrieval_routes(app: FastAPI, context: ServerContext) -> None:
    @app.post("/v1/recommendations/batch", openapi_extra=describe_operation(RecommendationBatch, body=BatchBody))
    async def recommend_batch(request: Request) -> Response:
        """Return candidates for many users, in order and all from one version. This is meant for offline use."""
        body = parse_body(await request.body(), BatchBody)
        results = await context.recommend_batch(list(map(body.create_request, body.user_ids)), body.min_version)
        return create_json_response({"results": list(map(msgspec.Raw, results))})

    @app.get("/v1/explain", openapi_extra=describe_operation(Explanation, query=RecommendationQuery))
    async def explain_recommendations(request: Request) -> Response:
        """Return a user's candidates with the seed items and the cluster behind each."""
        query = parse_query(request.scope["query_string"], RecommendationQuery)
        return create_json_response(await context.explain(query.to_request(), query.min_version))


def describe_hot_routes() -> Schema:
    def name_operation(name: str, description: str, operation: Schema) -> Schema:
        return {"operationId": name, "summary": name.replace("_", " ").title(), "description": description} | operation

    post_operation = describe_operation(Recommendations, body=RecommendationBody)
    post_operation["x-schemas"][RecommendationBody.__name__]["anyOf"] = [
        {"required": ["user_id"], "properties": {"user_id": {"anyOf": [{"type": "string"}, {"type": "integer"}]}}},
        {"required": ["seed_items"], "properties": {"seed_items": {"minItems": 1}}},
    ]
    return {
        "/v1/recommendations": {
            "get": name_operation(
                "get_recommendations",
                "Return a user's candidates, best first. An unknown user gets the fallback.",
                describe_operation(Recommendations, query=RecommendationQuery),
            ),
            "post": name_operation(
                "query_recommendations",
                "Return candidates for a user, for seed items or for both, without the excluded items.",
                post_operation,
            ),
        },
        "/v1/similar-items": {
            "get": name_operation(
                "get_similar_items",
                "Return an item's PageRank neighbors. An unknown item has none.",
                describe_operation(SimilarItems, query=SimilarItemsQuery),
            )
        },
        "/v1/similar-users": {
            "get": name_operation(
                "get_similar_users",
                "Return a user's PageRank neighbors. An unknown user has none.",
                describe_operation(SimilarUsers, query=SimilarUsersQuery),
            )
        },
    }
