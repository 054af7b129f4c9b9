"""The handlers of the reads, which run in the request processes."""

import asyncio
from typing import Annotated

from msgspec import Meta
from msgspec.structs import astuple

from coengage.core.binary_results import BINARY_MEDIA_TYPE, encode_result
from coengage.core.errors import InvalidInputError
from coengage.core.results import MAX_BATCH_USERS, Recommendations, SimilarUsers
from coengage.retrieval.options import NodeId, encode_id
from coengage.retrieval.requests import Request, create_similar_request
from coengage.roles.server.http.parameters import (
    RecommendationBody,
    RecommendationParameters,
    RecommendationQuery,
    SimilarItemsBody,
    SimilarItemsQuery,
    SimilarUsersQuery,
)
from coengage.roles.server.http.responses import Content
from coengage.roles.server.reads.retriever import Retriever

MAX_BATCH_RESPONSE_BYTES = 320 << 20  # Only IDs that are mostly escape sequences exceed this.
_SLICE_USER_COUNT, _SLICE_ITEM_COUNT = 128, 16_000  # Other requests wait for at most one such slice of a batch.


class BatchBody(RecommendationParameters, kw_only=True):
    user_ids: Annotated[list[NodeId], Meta(min_length=1, max_length=MAX_BATCH_USERS)]


class Explanation(Recommendations, frozen=True):
    cluster: Annotated[int | None, Meta(description="The user's cluster code, from which U2U2I draws.")]
    seeds: Annotated[list[str], Meta(description="The items from which U2I2I starts.")]
    hidden_seed_count: Annotated[int, Meta(description="Further seeds, which are hidden and so not named.")]
    reasons: Annotated[list[list[str]], Meta(description="For each item, the seeds that contribute most.")]


def get_recommendations(
    retriever: Retriever, query: RecommendationQuery, is_binary: bool
) -> tuple[Request, int | None]:
    """Return a user's candidates, best first. An unknown user gets the fallback."""
    return query.to_request(retriever.scenarios)._replace(is_binary=is_binary), query.min_version


def query_recommendations(
    retriever: Retriever, body: RecommendationBody, is_binary: bool
) -> tuple[Request, int | None]:
    """Return candidates for a user, for seed items or for both, without the excluded items."""
    return body.to_request(retriever.scenarios)._replace(is_binary=is_binary), body.min_version


async def recommend_batch(retriever: Retriever, body: BatchBody, is_binary: bool) -> Content:
    """Return candidates for many users, in order and all from one version. This is meant for offline use."""
    fields = body.create_fields(retriever.scenarios)
    requests = [Request(encode_id(user_id, "user_id"), is_binary=is_binary, **fields) for user_id in body.user_ids]
    snapshot = await retriever.confirm_snapshot(body.min_version)
    chunks: list[bytes] = []
    step = min(_SLICE_USER_COUNT, _SLICE_ITEM_COUNT // requests[0].count)
    for start in range(0, len(requests), step):
        bodies = (await snapshot.recommend(requests[start : start + step])).bodies
        chunks.append(b"".join(bodies) if is_binary else (b"," if chunks else b'{"results":[') + b",".join(bodies))
        if sum(map(len, chunks)) > MAX_BATCH_RESPONSE_BYTES:
            raise InvalidInputError(f"the response exceeds {MAX_BATCH_RESPONSE_BYTES} bytes: send fewer user_ids")
        await asyncio.sleep(0)
    if is_binary:
        return Content(chunks, BINARY_MEDIA_TYPE)
    chunks[-1] += b"]}"
    return Content(chunks)


def get_similar_items(retriever: Retriever, query: SimilarItemsQuery, is_binary: bool) -> tuple[Request, int | None]:
    """Return an item's PageRank neighbors. An unknown item has none."""
    return query_similar_items(retriever, query, is_binary)


def query_similar_items(retriever: Retriever, body: SimilarItemsBody, is_binary: bool) -> tuple[Request, int | None]:
    """Return an item's PageRank neighbors, for parameters in a JSON body."""
    item_id, fields = encode_id(body.item_id, "item_id"), body.create_fields(retriever.scenarios)
    return create_similar_request(item_id, is_binary=is_binary, **fields), body.min_version


async def get_similar_users(retriever: Retriever, query: SimilarUsersQuery, is_binary: bool) -> SimilarUsers | Content:
    """Return a user's PageRank neighbors. An unknown user has none."""
    user_id = encode_id(query.user_id, "user_id")
    result = await (await retriever.confirm_snapshot(query.min_version)).find_similar_users(user_id, query.count)
    return Content([encode_result(*astuple(result))], BINARY_MEDIA_TYPE) if is_binary else result


async def _explain(retriever: Retriever, request: Request, min_version: int | None) -> Explanation:
    return Explanation(**await (await retriever.confirm_snapshot(min_version)).explain(request))


async def explain_recommendations(retriever: Retriever, query: RecommendationQuery) -> Explanation:
    """Return a user's candidates with the seed items and the cluster behind each."""
    return await _explain(retriever, *get_recommendations(retriever, query, is_binary=False))


async def explain_query(retriever: Retriever, body: RecommendationBody) -> Explanation:
    """Return the candidates of any recommendation request, with the seed items and the cluster behind each."""
    return await _explain(retriever, *query_recommendations(retriever, body, is_binary=False))
