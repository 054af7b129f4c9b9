"""Finds the segments that have no intact copy, on the storage nodes and in the archive."""

import asyncio
import contextlib
import math
import random
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field

import structlog

from coengage.config import Config
from coengage.core.clock import read_clock
from coengage.core.errors import UnavailableError
from coengage.etcd.client import Compare, Delete, EtcdClient
from coengage.log.archive.bundle import expand_bundles, get_directory
from coengage.log.archive.scrubber import ArchiveScrubber
from coengage.log.archive.store import Archive
from coengage.log.format.segment import Segment
from coengage.log.maintenance.merge_client import request_verification
from coengage.log.metadata.catalog import Catalog, read_catalog
from coengage.log.metadata.losses import GIVE_UP_PREFIX
from coengage.log.metadata.status import DamagedSegment
from coengage.transport.files.client import CopyError

RECHECK_INTERVAL = 30.0

logger = structlog.get_logger(__name__)


@dataclass
class KnownDamage:
    """DamageMonitor shares it with the Compactor and the Archiver."""

    segments: dict[str, DamagedSegment] = field(default_factory=dict)  # By name.
    suspected_names: set[str] = field(default_factory=set)
    given_up_names: set[str] = field(default_factory=set)  # Those of `segments` to replace by their intact blocks.
    scrub_error: str | None = None  # Why an archived segment can't be verified.

    def forget_segment(self, name: str) -> None:
        self.segments.pop(name, None)
        self.given_up_names.discard(name)

    @contextlib.contextmanager
    def suspect_failures(self, inputs: Sequence[Segment]) -> Iterator[None]:
        """Suspect the `inputs` that the error of a merge names."""
        try:
            yield
        except UnavailableError as error:
            self.suspected_names.update(segment.name for segment in inputs if segment.name in str(error))
            raise


async def verify_on_nodes(
    config: Config, addresses: Sequence[str], segments: list[Segment], node_count: int
) -> list[list[str]]:
    """Have `node_count` nodes read `segments`, or a majority if that fails. Return each node's damaged names."""
    pending_addresses, results = random.sample(addresses, len(addresses)), []
    cause = "too few answer"

    async def use_next_node() -> None:
        nonlocal cause
        while pending_addresses:
            try:
                results.append(await request_verification(config, pending_addresses.pop(), segments))
                return
            except UnavailableError as error:
                cause = str(error)

    await asyncio.gather(*(use_next_node() for _ in range(node_count)))
    if len(results) < min(node_count, config.cluster.majority):
        raise UnavailableError(f"no majority of the storage nodes can read {segments[0].name}: {cause}")
    return results


class DamageMonitor:
    def __init__(self, config: Config, etcd: EtcdClient, leader_condition: Compare, damage: KnownDamage) -> None:
        self._config, self._etcd, self._leader_condition, self._damage = config, etcd, leader_condition, damage
        self._archive = Archive(config)
        self._scrubber = ArchiveScrubber(self._archive)
        self._due_segment: Segment | None = None
        self._recheck_time = -math.inf

    async def check_segments(self, addresses: Sequence[str]) -> None:
        """Update the known damage from the suspected segments, and those that an operator wants to give up."""
        damage, requests = self._damage, await self._etcd.range(GIVE_UP_PREFIX, prefix=True)
        requested_names = {item.key.removeprefix(GIVE_UP_PREFIX) for item in requests.items}
        names = (damage.suspected_names - damage.segments.keys()) | (requested_names - damage.given_up_names)
        if read_clock() >= self._recheck_time:
            names, self._recheck_time = names | damage.segments.keys(), read_clock() + RECHECK_INTERVAL
        damage.given_up_names &= requested_names
        if not names:
            return
        catalog = await read_catalog(self._etcd)
        for name in sorted(names):
            with contextlib.suppress(UnavailableError):
                if await self._check_segment(catalog, addresses, name):
                    damage.given_up_names.update(requested_names & {name})
                elif name in requested_names:
                    await self._etcd.txn([self._leader_condition], [Delete(GIVE_UP_PREFIX + name)], idempotent=True)
                damage.suspected_names.discard(name)

    async def scrub_archive(self, catalog: Catalog, addresses: Sequence[str]) -> None:
        now = read_clock()
        while segment := self._due_segment or await self._scrubber.take_due_segment(catalog.bundles, now):
            self._due_segment = segment
            try:
                self._damage.suspected_names.update(*await verify_on_nodes(self._config, addresses, [segment], 1))
            except UnavailableError as error:
                self._damage.scrub_error = str(error)
                raise
            self._due_segment = self._damage.scrub_error = None

    async def _check_segment(self, catalog: Catalog, addresses: Sequence[str], name: str) -> bool:
        """Record and return whether `name` is a segment of the log of which no node finds an intact copy."""
        if segment := await self._find_segment(catalog, name):
            results = await verify_on_nodes(self._config, addresses, [segment], len(addresses))
            if all(results) and await self._find_segment(await read_catalog(self._etcd), name):
                if name not in self._damage.segments:
                    logger.error("a segment has no intact copy", name=name, row_count=segment.row_count)
                self._damage.segments[name] = DamagedSegment(
                    name, segment.record_type, segment.row_count, segment.first_offset, segment.last_offset
                )
                return True
        self._damage.forget_segment(name)
        return False

    async def _find_segment(self, catalog: Catalog, name: str) -> Segment | None:
        segments = [*catalog.segments, *catalog.bundles]
        for bundle in catalog.bundles:
            if name != bundle.name and name.startswith(f"{get_directory(bundle)}/"):
                await self._archive.check_owner(await self._etcd.read_cluster_id())
                with contextlib.suppress(CopyError):  # Then the whole bundle is reported.
                    segments = await expand_bundles(self._archive, [bundle])
        return next((segment for segment in segments if segment.name == name), None)
