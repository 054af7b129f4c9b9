"""A cluster's role among the clusters that share one log. Servers read it with the publication."""

from typing import Literal

import msgspec

SITE_ROLE_KEY = "/publication/site-role"  # A cluster without it is a primary.
MAX_URL_BYTES = 200

# A replaced primary refuses writes. It retires, and refuses reads too, once its successor answers them.
Role = Literal["primary", "follower", "replaced", "retired"]


class SiteRole(msgspec.Struct, frozen=True):
    role: Role = "primary"
    min_version: int = 0  # A current graph with a lower version is published again.
    successor_id: str = ""
    successor_url: str = ""


def describe_role(role: Role, successor_url: str = "") -> str:
    """Return why a cluster that is no primary refuses a request."""
    if role == "follower":
        return "this cluster is a follower: use the one at log.follow, or run `coengage promote`"
    return f"the cluster at {successor_url} has replaced this one as the primary"
