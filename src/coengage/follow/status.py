"""What the status says of a cluster that follows another, or has done so, or has been replaced."""

import time
from collections.abc import Iterator
from typing import Annotated

from msgspec import Meta, Struct

from coengage.config import Config
from coengage.etcd.client import EtcdClient
from coengage.follow.state import Phase, read_role, read_state
from coengage.publication.site_role import Role, describe_role


class FollowStatus(Struct):
    phase: Phase
    primary_offset: Annotated[int, Meta(description="All writes up to this offset of the primary are copied.")]
    copied_until: Annotated[float | None, Meta(description="So are all that it acknowledged by this Unix time.")]
    lag_seconds: Annotated[float | None, Meta(description="Of all but imports on workers. Null after a promotion.")]
    error: Annotated[str | None, Meta(description="Why the last request to the primary has failed.")]
    promotion_error: Annotated[str | None, Meta(description="Why the last promotion was abandoned.")]
    is_forced: bool
    has_missing_writes: Annotated[bool, Meta(description="The old primary has writes after `primary_offset`.")]
    unreachable_servers: Annotated[list[str], Meta(description="Of the old primary. They may still answer reads.")]


class SiteStatus(Struct):
    role: Role = "primary"
    successor: Annotated[str | None, Meta(description="The URL of the cluster that has replaced this one.")] = None
    min_version: Annotated[int, Meta(description="After a promotion, it exceeds the old primary's versions.")] = 0
    follow: FollowStatus | None = None

    def describe_refusal(self) -> str | None:
        return None if self.role == "primary" else describe_role(self.role, self.successor or "")

    def list_problems(self, config: Config) -> Iterator[str]:
        """To be a follower is no problem."""
        if (follow := self.follow) is None:
            if config.log.follow:
                yield "log.follow is ignored, because only a new cluster can be a follower"
            return
        cause = f": {follow.error}" if follow.error else ""
        if follow.phase == "retiring":
            risk = "may still accept writes" if follow.is_forced else "may still answer reads"
            yield f"the old primary {risk}, until it confirms the promotion or log.follow is removed{cause}"
        elif follow.phase != "promoted" and (follow.error or (follow.lag_seconds or 0) > config.serving.pool_max_lag):
            yield f"the copy of the primary's log is late{cause}"
        if follow.has_missing_writes and config.log.follow:
            yield (
                f"only the old primary has its writes after offset {follow.primary_offset}: "
                "repeat them here, and remove log.follow"
            )


async def read_site_status(etcd: EtcdClient) -> SiteStatus:
    stored, (role, _) = await read_state(etcd), await read_role(etcd)
    status = SiteStatus(role.role, role.successor_url or None, role.min_version)
    if stored:
        state, times = stored.value, stored.value.times
        status.follow = FollowStatus(
            state.phase,
            state.complete_revision,
            times.complete_ms / 1000 or None,
            max(time.time() - times.live_ms / 1000, 0.0) if times.live_ms and state.is_follower else None,
            state.error,
            state.promotion_error,
            state.is_forced,
            state.has_missing_writes,
            list(state.serving_names),
        )
    return status
