"""What the feeds of all versions share."""

import asyncio
from collections.abc import Mapping
from typing import NamedTuple

import aiohttp

from coengage.core.clock import SteadyClock
from coengage.roles.server.feed.impression_feed import ImpressionFeed
from coengage.roles.server.feed.table_sender import TableService
from coengage.roles.server.runtime.pacing import Pacer
from coengage.roles.server.shards.client import ShardClient


class FeedResources(NamedTuple):
    event_weights: Mapping[str, float]
    clock: SteadyClock
    pacer: Pacer
    shards: ShardClient
    tables: TableService
    session: aiohttp.ClientSession
    tasks: asyncio.TaskGroup  # An unexpected error in one of its tasks stops the node.
    impressions: ImpressionFeed | None = None
