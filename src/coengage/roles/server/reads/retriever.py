"""Runs reads on the served version. Every response with a version passes the lease and staleness checks here."""

import asyncio
import math
from collections.abc import Awaitable, Callable, Mapping, Sequence
from typing import Any

from coengage.config import Config
from coengage.core.clock import read_clock
from coengage.core.errors import UnavailableError
from coengage.core.results import SimilarUsers
from coengage.core.rows import Buffer
from coengage.retrieval.engine import RequestGroup
from coengage.retrieval.explanation import read_explanation, request_explanation
from coengage.retrieval.messages import PROBE_MESSAGE
from coengage.retrieval.options import parse_scenarios
from coengage.retrieval.requests import Envelope, Request, Responses
from coengage.retrieval.similar_users import SimilarUsersRead
from coengage.roles.server.http.responses import get_json_response_head
from coengage.roles.server.runtime.node_state import NodeState
from coengage.roles.server.shards.call import ShardCall
from coengage.roles.server.shards.client import ShardClient
from coengage.roles.server.shards.peer import SentMessage
from coengage.roles.server.versions.loaded_version import LoadedVersion
from coengage.roles.server.versions.state import ServingState, SharedServingState


class Retriever:
    def __init__(
        self,
        config: Config,
        node_state: NodeState,
        versions: Mapping[int, LoadedVersion],
        shards: ShardClient,
        confirm_version: Callable[[], Awaitable[bool]],
    ) -> None:
        self.config, self.scenarios = config.serving, parse_scenarios(config.scenarios)
        self.clock = node_state.clock
        self.shards = shards
        self.serving_state = SharedServingState(node_state.serving_state_path)
        self.versions = versions
        self._confirm_version = confirm_version

    def is_between_versions(self) -> bool:
        return self.serving_state.read().is_between_versions

    def should_forward_reads(self) -> bool:
        """Return whether this server's version may have missed hides and deletions, or it is between two versions."""
        state = self.serving_state.read()
        return loaded.is_lagging() if (loaded := self.versions.get(state.version)) else state.is_between_versions

    def get_snapshot(self, min_version: int | None) -> "ServingSnapshot | None":
        """Return the version for requests that have already arrived, or None if it must be confirmed first."""
        state = self.serving_state.read()
        is_permitted = state.has_lease() if min_version is None else state.version >= min_version
        return ServingSnapshot(self, state) if is_permitted and state.version in self.versions else None

    async def confirm_snapshot(self, min_version: int | None) -> "ServingSnapshot":
        """Return the version for requests that have already arrived, asking etcd if necessary."""
        if snapshot := self.get_snapshot(min_version):
            return snapshot
        is_confirmed = await self._confirm_version()
        if (state := self.serving_state.read()).get_role() == "retired":
            state.check_primary()
        if state.version not in self.versions:
            raise UnavailableError("no graph version is ready on this server yet")
        if min_version is not None and state.version < min_version:
            raise UnavailableError(f"this server has version {state.version}, below min_version={min_version}")
        if min_version is None and not is_confirmed:
            raise UnavailableError(f"this server cannot confirm that version {state.version} is current")
        return ServingSnapshot(self, state)


class ServingSnapshot:
    """The version from which a group of requests is answered."""

    def __init__(self, retriever: Retriever, state: ServingState) -> None:
        self.state = state
        self.loaded = retriever.versions[state.version]
        self._retriever = retriever
        self._is_lagging, self._is_pool_degraded = self.loaded.is_lagging(), self.loaded.is_pool_degraded()

    def is_stale(self) -> bool:
        return self.state.get_age() > self._retriever.config.stale_after

    def is_degraded(self, request: Request) -> bool:
        """Return the flag of a read that Python ranks. A kernel combines the envelope and `lacks_records` likewise."""
        return self._is_late() or self.loaded.completeness.lacks_records(request)

    def get_valid_seconds(self, envelope: Envelope) -> float:
        """Return for how long at least the lease lasts, the log doesn't lag, and `envelope` needs no further flag."""
        loaded, stale_after = self.loaded, self._retriever.config.stale_after
        margin = min(loaded.get_log_margin(), math.inf if envelope.pool_degraded else loaded.get_pool_margin())
        fresh_seconds = math.inf if envelope.stale else stale_after - self.state.get_age()
        return min(self.state.lease_deadline - read_clock(), fresh_seconds, margin)

    def check_staleness(self) -> bool:
        """Return whether responses are stale, or raise UnavailableError if the policy refuses them."""
        config, is_stale = self._retriever.config, self.is_stale()
        if is_stale and config.stale_policy == "refuse":
            raise UnavailableError(
                f"version {self.state.version} is stale: its age of {self.state.get_age():.0f} s "
                f"exceeds serving.stale_after={config.stale_after:g} s"
            )
        return is_stale

    async def recommend(self, requests: Sequence[Request], http_head: bytes = b"") -> Responses:
        groups = self.loaded.engine.group_valid_requests(requests)
        remote_groups = {index: group for index, group in enumerate(groups) if group.shard != self.loaded.shard}
        results = await asyncio.gather(
            *(self._read_shards({group.shard: group.message}) for group in remote_groups.values())
        )
        replies = {index: result[groups[index].shard] for index, result in zip(remote_groups, results, strict=True)}
        return self.loaded.engine.collect_responses(groups, replies, self._create_envelope(http_head))

    def send_group(
        self, group: RequestGroup, on_finished: Callable[[ShardCall], None], sent: SentMessage | None = None
    ) -> None:
        self._retriever.shards.send_message(self.state.version, group.shard, group.message, on_finished, sent)

    async def explain(self, request: Request) -> dict[str, Any]:
        replies = await self._read_shards(request_explanation(self.loaded.engine, request))
        return read_explanation(replies, self._create_envelope())

    async def find_similar_users(self, user_id: bytes, count: int) -> SimilarUsers:
        read = SimilarUsersRead(self.loaded.local_shard, user_id, count)
        id_messages = read.request_ids(await self._read_shards(read.request_indexes()))
        neighbors = read.collect_neighbors(await self._read_shards(id_messages))
        # Similar users depend only on the graph and on deletions, which are never dropped.
        return SimilarUsers(self.state.version, self.check_staleness(), self._is_lagging, *neighbors)

    async def probe_other_shards(self) -> None:
        """Raise UnavailableError unless a replica of each other shard answers from this version."""
        if shards := set(range(self.loaded.manifest.shard_count)) - {self.loaded.shard}:
            await self._retriever.shards.read_shards(self.state.version, dict.fromkeys(shards, PROBE_MESSAGE))

    def create_http_envelope(self, is_peer_lagging: bool = False) -> Envelope:
        envelope = self._create_envelope(get_json_response_head())
        return envelope._replace(pool_degraded=True) if is_peer_lagging else envelope

    def _is_late(self) -> bool:
        return self._is_lagging or self._is_pool_degraded

    def _create_envelope(self, http_head: bytes = b"") -> Envelope:
        return Envelope(self.state.version, self.check_staleness(), self._is_late(), http_head)

    async def _read_shards(self, messages: dict[int, bytes]) -> dict[int, Buffer]:
        """Return each shard's reply. This server answers the message for its own shard."""
        own_shard = self.loaded.shard
        peer_messages = {shard: message for shard, message in messages.items() if shard != own_shard}
        replies, is_lagging = await self._retriever.shards.read_shards(self.state.version, peer_messages)
        self._is_lagging |= is_lagging
        own_replies = {own_shard: self.loaded.answer_message(messages[own_shard])} if own_shard in messages else {}
        return {**replies, **own_replies}
