"""Chooses the replicated files that a server copies from another server, so that the workers send few copies."""

import zlib
from collections.abc import Sequence

from coengage.core.files import FileReference

_COPIES_PER_WORKER = 3  # With fewer servers per worker, uploads would only take CPU time from requests.


def choose_relays(files: Sequence[FileReference], servers: Sequence[str], own_address: str) -> dict[str, str]:
    """Return, by file name, a server that downloads the file from the workers before it copies any from servers.

    All servers compute the same assignment, in which each has an equal share of the downloads from the workers.
    """
    servers = sorted({*servers, own_address})
    direct_count = _COPIES_PER_WORKER * len({address for file in files for address in file.addresses})
    own_index, relays = servers.index(own_address), {}
    for file in files if direct_count else ():
        first_index = zlib.crc32(file.name.encode())
        if (distance := (own_index - first_index) % len(servers)) >= direct_count:
            relays[file.name] = servers[(first_index + distance % direct_count) % len(servers)]
    return relays
