"""Status, health, metrics and the status page."""

import asyncio
import base64
import contextlib
import hashlib
from importlib import resources
from typing import Annotated

from fastapi import FastAPI, Request, Response
from fastapi.responses import HTMLResponse, PlainTextResponse
from msgspec import Meta, Struct
from prometheus_client import generate_latest

from coengage.core.errors import UnavailableError
from coengage.core.results import Readiness
from coengage.core.slots import get_shard_slots
from coengage.etcd.membership import remove_node
from coengage.publication.commands import read_status
from coengage.roles.server.app.health import describe_unserved_shards
from coengage.roles.server.app.openapi import create_json_response, describe_operation
from coengage.roles.server.app.prometheus import ServerCollector
from coengage.roles.server.app.status import Status, StatusReader
from coengage.roles.server.context import ServerContext
from coengage.roles.server.http.parameters import parse_body

METRICS_ETCD_TIMEOUT_SECONDS = 2.5


class Health(Struct):
    status: str = "ok"


class NodeName(Struct, forbid_unknown_fields=True):
    name: Annotated[str, Meta(min_length=1, max_length=1000)]


class NodeRemoval(Struct):
    removed: Annotated[bool, Meta(description="False if no node has this name.")]


class ReadinessCheck:
    """A starting server waits for all shards. Later only its own counts, so that a lost shard doesn't stop ingest."""

    def __init__(self, context: ServerContext) -> None:
        self._context = context
        self._has_been_ready = False

    async def check_ready(self) -> None:
        await self._context.check_ready()
        if not self._has_been_ready:
            controller = await read_status(self._context.etcd)
            reports = [report for report in controller.servers if not report.leaving]
            if problems := describe_unserved_shards(controller.current, reports):
                raise UnavailableError(", ".join(problems))
            self._has_been_ready = True


def render_status_page() -> tuple[str, dict[str, str]]:
    """Return the page with its style and script inlined, and headers that allow nothing else to run."""
    directory = resources.files(__package__) / "static"
    page = (directory / "status.html").read_text(encoding="utf-8")
    policy = "default-src 'none'; connect-src 'self'; img-src data:; frame-ancestors 'none'"
    for tag, name in (("style", "status.css"), ("script", "status.js")):
        source = (directory / name).read_text(encoding="utf-8")
        page = page.replace(f"<{tag}></{tag}>", f"<{tag}>{source}</{tag}>")
        policy += f"; {tag}-src 'sha256-{base64.b64encode(hashlib.sha256(source.encode()).digest()).decode()}'"
    return page, {"Content-Security-Policy": policy}


def add_monitoring_routes(app: FastAPI, context: ServerContext) -> None:
    page, page_headers = render_status_page()
    reader, readiness = StatusReader(context), ReadinessCheck(context)

    @app.get("/v1/status", openapi_extra=describe_operation(Status))
    async def get_status() -> Response:
        """Return the current version, the running or last build, and the nodes."""
        return create_json_response(await reader.read_status())

    @app.post("/v1/nodes/remove", openapi_extra=describe_operation(NodeRemoval, body=NodeName))
    async def remove_down_node(request: Request) -> Response:
        """Stop listing a server, worker or controller that is down."""
        name = parse_body(await request.body(), NodeName).name
        return create_json_response(NodeRemoval(await remove_node(context.etcd, name)))

    @app.head("/healthz", include_in_schema=False)
    @app.get("/healthz", openapi_extra=describe_operation(Health))
    async def check_liveness() -> Response:
        """Succeed if this server is running."""
        return create_json_response(Health())

    @app.head("/readyz", include_in_schema=False)
    @app.get("/readyz", openapi_extra=describe_operation(Readiness))
    async def check_readiness() -> Response:
        """Succeed if this server can answer from the current version."""
        await readiness.check_ready()
        status = context.get_serving_status()
        slots = get_shard_slots(status.shard, status.manifest.shard_count) if status else range(0)
        return create_json_response(Readiness("ok", (slots.start, slots.stop)))

    @app.get("/metrics", response_class=PlainTextResponse, openapi_extra=describe_operation({"text/plain": str}))
    async def get_metrics() -> Response:
        """Return this server's Prometheus metrics."""
        status, is_ready = None, False
        with contextlib.suppress(UnavailableError, TimeoutError):
            status = await asyncio.wait_for(reader.read_status(), METRICS_ETCD_TIMEOUT_SECONDS)
        with contextlib.suppress(UnavailableError):
            await readiness.check_ready()
            is_ready = True
        # The default registry holds the ingest metrics, and the CPU and memory of this process.
        body = generate_latest(ServerCollector(context, status, is_ready)) + generate_latest()
        return Response(body, media_type="text/plain; version=0.0.4")

    @app.get("/", include_in_schema=False)
    async def get_status_page() -> Response:
        return HTMLResponse(page, headers=page_headers)
