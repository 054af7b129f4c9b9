"""Spreads copies over zones, and within a zone over hosts. See journal/decisions/publication/zones.md."""

from collections.abc import Iterable
from typing import NamedTuple


class Location(NamedTuple):
    zone: str
    host: str


def get_location(address: str, zone: str | None) -> Location:
    """Return the location of the node at the "host:port" `address`. Without `node.zone`, its host is its zone."""
    host = address.rpartition(":")[0]
    return Location(zone or host, host)


def count_colocated(location: Location, others: Iterable[Location]) -> tuple[int, int]:
    """Return how many of `others` share the zone of `location`, and its host. The lowest pair is the best placement."""
    hosts = [other.host for other in others if other.zone == location.zone]
    return len(hosts), hosts.count(location.host)
