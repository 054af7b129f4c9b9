"""The route that followers call on their primary, and the one that promotes a follower."""

from typing import Annotated

import msgspec
from msgspec import Meta, Struct

from coengage.follow.messages import MEDIA_TYPE, FollowRequest, Url
from coengage.follow.primary import answer_follower
from coengage.follow.state import start_promotion
from coengage.follow.status import SiteStatus, read_site_status
from coengage.roles.server.app.context import ServerContext
from coengage.roles.server.http.responses import CHUNK_SIZE, Content


class PromotionRequest(Struct, forbid_unknown_fields=True):
    url: Annotated[Url, Meta(description="This cluster's, by which the old primary names its successor.")]
    force: Annotated[bool, Meta(description="Don't wait for the primary. Its last writes may be missing.")] = False


async def follow_log(context: ServerContext, body: FollowRequest) -> Content:
    """Return the next part of the log to a follower, after any step of its promotion. Only followers call this."""
    response = await answer_follower(context.config, context.etcd, context.files, context.log_writer.clock, body)
    data = msgspec.msgpack.encode(response)
    return Content([data[start : start + CHUNK_SIZE] for start in range(0, len(data), CHUNK_SIZE)], MEDIA_TYPE)


async def promote_follower(context: ServerContext, body: PromotionRequest) -> SiteStatus:
    """Start to make this follower the primary. `site` in the status shows the progress."""
    now = await context.log_writer.clock.read_agreed_time()
    await start_promotion(context.etcd, body.url, now.latest_ms, is_forced=body.force)
    return await read_site_status(context.etcd)
