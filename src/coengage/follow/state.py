"""What a follower stores in etcd, from its creation to the end of its promotion."""

from collections.abc import Sequence
from typing import Literal

import msgspec
from msgspec.structs import replace

from coengage.config import Config
from coengage.core.errors import ConflictError
from coengage.etcd.client import Compare, Delete, EtcdClient, Operation, Put
from coengage.follow.messages import Cursor, Stream
from coengage.log.metadata.epoch import CommitRejectedError
from coengage.log.metadata.read_only import READ_ONLY_KEY, CopyTimes
from coengage.log.metadata.restore_state import RESTORE_KEY, RESTORED_KEY, RestoreState
from coengage.publication.site_role import SITE_ROLE_KEY, SiteRole, describe_role
from coengage.publication.store import MARK_CHANGED, decode_optional, encode_record, get_mod_revision
from coengage.publication.switch import compute_skipped_version

_STATE_KEY = "/log/follow"
_CHANGED_MESSAGE = "the follower's state has changed"

# The first copy is a restore, so it publishes nothing. From "retiring" on, the cluster is the primary.
Phase = Literal["first_copy", "following", "promoting", "retiring", "promoted"]


class FollowState(msgspec.Struct, frozen=True):
    phase: Phase = "first_copy"
    primary_id: str = ""
    recovery_keys: frozenset[str] = frozenset()  # The primary's recoveries, of which none has lost a copied write.
    primary_version: int = 0
    cursors: dict[Stream, Cursor] = {}
    complete_revision: int = 0  # Of the primary. All its writes up to it are copied.
    times: CopyTimes = CopyTimes()
    retraction_columns: frozenset[str] = frozenset()  # The columns of offsets that the copied retractions name.
    error: str | None = None  # Why the last request has failed.
    url: str | None = None  # By which the primary names its successor.
    promotion_error: str | None = None  # Why the last promotion was abandoned.
    is_forced: bool = False
    has_missing_writes: bool = False  # The old primary has shown that.
    serving_names: tuple[str, ...] = ()  # Its servers that have not confirmed their retirement.
    format_version: Literal[1] = 1

    @property
    def is_follower(self) -> bool:
        return self.phase not in ("retiring", "promoted")

    def encode_put(self) -> Put:
        return Put(_STATE_KEY, msgspec.json.encode(self))


class StoredState:
    """A change requires that the key still has `revision`. After an error, read the state again."""

    def __init__(self, etcd: EtcdClient, value: FollowState, revision: int) -> None:
        self._etcd, self.value, self.revision = etcd, value, revision

    @property
    def unchanged_condition(self) -> Compare:
        return Compare(_STATE_KEY, "mod_revision", "==", self.revision)

    async def check_unchanged(self) -> None:
        if get_mod_revision(await self._etcd.range(_STATE_KEY)) != self.revision:
            raise CommitRejectedError(_CHANGED_MESSAGE)

    async def save_state(self, value: FollowState, operations: Sequence[Operation] = ()) -> None:
        result = await self._etcd.txn([self.unchanged_condition], [value.encode_put(), *operations], idempotent=True)
        if not result.succeeded:
            raise CommitRejectedError(_CHANGED_MESSAGE)
        self.value, self.revision = value, result.revision

    async def become_primary(self, *, is_forced: bool) -> None:
        """Accept writes, and publish above the versions of the old primary."""
        operations: list[Operation] = [Delete(READ_ONLY_KEY), Delete(RESTORE_KEY), CopyTimes().encode_put()]
        role = SiteRole("primary", (await read_role(self._etcd))[0].min_version)
        value = replace(self.value, phase="retiring", is_forced=is_forced, error=None, promotion_error=None)
        await self.save_state(value, [*operations, *encode_role(role)])


async def read_state(etcd: EtcdClient) -> StoredState | None:
    """Return None unless the cluster was created as a follower."""
    item = await etcd.get(_STATE_KEY)
    return StoredState(etcd, msgspec.json.decode(item.value, type=FollowState), item.mod_revision) if item else None


async def read_role(etcd: EtcdClient) -> tuple[SiteRole, int]:
    """Return the role and the revision of its key."""
    result = await etcd.range(SITE_ROLE_KEY)
    return decode_optional(result, SiteRole) or SiteRole(), get_mod_revision(result)


def encode_role(role: SiteRole) -> list[Operation]:
    return [Put(SITE_ROLE_KEY, encode_record(role)), MARK_CHANGED]


def encode_new_follower(config: Config) -> list[Operation]:
    """Return the writes for the transaction that creates the cluster, so that no client's write precedes them."""
    if not config.log.follow:
        return []
    restore = Put(RESTORE_KEY, msgspec.json.encode(RestoreState("", 0)))
    read_only = Put(READ_ONLY_KEY, describe_role("follower").encode())
    return [FollowState().encode_put(), restore, read_only, *encode_role(SiteRole("follower"))]


def encode_first_copy_end(cut_time_ms: int) -> list[Operation]:
    """The history window then drops the events that the primary had published before `cut_time_ms`."""
    restored = RestoreState("", 0, published_time_ms=cut_time_ms)
    return [Delete(RESTORE_KEY), Put(RESTORED_KEY, msgspec.json.encode(restored))]


async def start_promotion(etcd: EtcdClient, url: str, now_ms: int, *, is_forced: bool) -> None:
    """Store the request, which the leading controller completes. A repeated request changes nothing."""
    while True:
        if (stored := await read_state(etcd)) is None:
            raise ConflictError("this cluster is no follower: pass the URL of the cluster that has log.follow")
        if not (state := stored.value).is_follower or (state.phase == "promoting" and not is_forced):
            return
        if not state.primary_id:
            raise ConflictError("this follower has never reached its primary, so it has none of the log")
        if state.phase == "first_copy" and not is_forced:
            raise ConflictError("the first copy of the log is incomplete: see `coengage status`")
        try:
            role = SiteRole("follower", compute_skipped_version(state.primary_version, now_ms))
            await stored.save_state(replace(state, phase="promoting", url=url, promotion_error=None), encode_role(role))
            if is_forced:
                await stored.become_primary(is_forced=True)
            return
        except CommitRejectedError:
            continue
