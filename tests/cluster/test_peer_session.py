import asyncio

from aiohttp import web

from coengage.config import parse_config
from coengage.transport.credentials import write_credentials
from coengage.transport.files.service import FileService
from coengage.transport.peer_session import create_peer_session

BODY = bytes((2 << 20) + 1)  # Its last byte fills the client's buffer, which pauses reading.


async def test_a_body_that_ends_while_reading_is_paused_leaves_no_timer(tmp_path, first_port):
    async def get_body(request):
        return web.Response(body=BODY)

    config = parse_config({"node": {"port": first_port}})
    service = FileService(config, tmp_path)
    service.application.add_routes([web.get("/body", get_body)])
    async with service, create_peer_session(config, timeout=2) as session:
        for idle_seconds in (2.5, 0):
            async with session.get(f"http://{config.node.address}/body") as response:
                await asyncio.sleep(0.5)
                assert b"".join([chunk async for chunk, _ in response.content.iter_chunks()]) == BODY
            await asyncio.sleep(idle_seconds)


async def test_connections_of_a_burst_become_idle(tmp_path, first_port):
    async def get_client_port(request):
        return web.json_response(request.transport.get_extra_info("peername")[1])

    async def read_own_port():
        async with session.get(f"http://{config.node.address}/port") as response:
            return await response.json()

    config = parse_config({"node": {"port": first_port}})
    service = FileService(config, tmp_path)
    service.application.add_routes([web.get("/port", get_client_port)])
    async with service, create_peer_session(config, timeout=30) as session:
        assert len(set(await asyncio.gather(*(read_own_port() for _ in range(4))))) == 4
        assert len({await read_own_port() for _ in range(4)}) == 1


async def test_closing_a_session_does_not_wait_for_a_peer_that_has_stopped_reading(tmp_path, first_port):
    async def pause_connection(request):
        request.transport.pause_reading()  # The TLS layer then never answers a close_notify.
        peer_transports.append(request.transport)
        return web.Response()

    write_credentials(tmp_path, ["127.0.0.1"])
    security = {"secrets_directory": str(tmp_path), "encrypt_data": True}
    config, peer_transports = parse_config({"node": {"port": first_port}, "security": security}), []
    service = FileService(config, tmp_path / "files")
    service.application.add_routes([web.get("/pause", pause_connection)])
    async with service:
        session = create_peer_session(config, timeout=30)
        async with session.get(f"http://{config.node.address}/pause") as response:
            await response.read()
        await asyncio.wait_for(session.close(), 20)  # The TLS shutdown's own timeout is 30 s.
        assert session.closed
        peer_transports[0].abort()
