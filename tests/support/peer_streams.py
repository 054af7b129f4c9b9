"""An asyncio stream over a peer connection."""

import asyncio

from coengage.transport.peer_transport import PeerTransport


async def open_peer_stream(config, port):
    reader, transports = asyncio.StreamReader(), []
    protocol = asyncio.StreamReaderProtocol(reader, lambda _, writer: transports.append(writer))
    await PeerTransport(config).connect(lambda: protocol, "127.0.0.1", port)
    return reader, transports[0]
