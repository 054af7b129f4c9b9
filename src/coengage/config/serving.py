"""The [serving] section."""

from typing import Annotated, Literal

from pydantic import ByteSize, Field, StringConstraints

from coengage.config.base import Duration, Section
from coengage.core.slots import SLOT_COUNT

MAX_LIVE_MEMORY = 64 << 30
_Percentage = Annotated[str, StringConstraints(pattern=r"^(100|[1-9][0-9]?(\.[0-9]+)?)%$")]
MemoryLimit = _Percentage | Annotated[ByteSize, Field(ge=256 << 20)]


class ServingConfig(Section):
    shards: int = Field(default=2, ge=1, le=SLOT_COUNT)
    """Shard count of the next version. The servers are spread evenly over the shards."""
    processes: int | None = Field(default=None, ge=1)
    """Request processes per server. If unset, one per two cores. `up` sets 1, as does `init` for a shared host."""
    stale_after: Duration = 6 * 3600.0
    """Graph age, from the log cut, after which responses are stale."""
    stale_policy: Literal["flag", "refuse"] = "flag"
    """Whether stale responses are flagged or refused with 503."""
    pool_window: Duration = 900.0
    """How long an event keeps its user in the active pool."""
    pool_max_lag: Duration = 1.0
    """Lag behind the log after which responses report a degraded pool."""
    memory: MemoryLimit = "100%"
    """A server's memory limit: a size, or a share of its machine or cgroup. `up` and `init` set it on shared hosts."""
    live_memory: ByteSize | None = Field(default=None, ge=64 << 20, le=MAX_LIVE_MEMORY)
    """Limit on a version's ring of live events, 64MiB to 64GiB. Unset, it follows `memory`."""
    impression_memory: ByteSize | None = Field(default=None, ge=64 << 10)
    """Memory for the impressions of `events.seen_durations`. Unset, it is a sixteenth of `memory`."""
    resident_versions: int | None = Field(default=None, ge=1, le=2)
    """How many versions a server's graph memory must hold. Unset, it becomes 1 once every shard has 4 replicas."""
    replicated_memory: ByteSize | None = Field(default=None, gt=0)
    """The most bytes of one version that every server holds, such as "4GiB". Item lists are pruned to fit."""
    standby_duration: Duration = 900.0
    """How long the previous version stays in memory, so that a rollback replays only the events since the switch."""
    max_batch_delay: Duration = 0.016
    """The longest time that a request waits for others to share its batch. Only a busy process waits."""
    max_connections: int = Field(default=10_000, ge=1)
    """Client connections per request process. A further one evicts the longest idle one, or else gets 503."""
    idle_timeout: Duration = 75.0
    """How long a connection without requests stays open. It must exceed a load balancer's keep-alive timeout."""
    client_timeout: Duration = 10.0
    """How long a client may stall while it sends a request or reads a response."""

    def compute_impression_memory(self, memory_limit: int) -> int:
        return min(int(self.impression_memory or memory_limit // 16), memory_limit // 2)

    def compute_memory_limit(self, total_bytes: int) -> int:
        """Return `memory` in bytes, on a machine or in a cgroup with `total_bytes`."""
        if isinstance(self.memory, str):
            return int(total_bytes * float(self.memory.removesuffix("%")) / 100)
        return min(int(self.memory), total_bytes)
