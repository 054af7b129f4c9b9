"""Status, health, metrics and the status page."""

import asyncio
import base64
import contextlib
import functools
import hashlib
from importlib import resources
from typing import Annotated

import msgspec
from msgspec import Meta, Struct
from prometheus_client import generate_latest

from coengage.core.errors import InvalidInputError, UnavailableError
from coengage.core.results import Readiness
from coengage.core.slots import get_shard_slots
from coengage.etcd.membership import remove_node
from coengage.log.metadata.recovery import Recovery, give_up_segments, request_recovery
from coengage.publication.commands import read_status
from coengage.roles.server.app.context import ServerContext
from coengage.roles.server.app.health import describe_unserved_shards
from coengage.roles.server.app.openapi import create_document
from coengage.roles.server.app.prometheus import ServerCollector
from coengage.roles.server.app.status import Status, StatusReader
from coengage.roles.server.http.responses import Content, HttpError

METRICS_ETCD_TIMEOUT_SECONDS = 2.5


class Health(Struct):
    status: str = "ok"


class NodeName(Struct, forbid_unknown_fields=True):
    name: Annotated[str, Meta(min_length=1, max_length=1000)]


class RecoveryRequest(Struct, forbid_unknown_fields=True):
    without: Annotated[list[str], Meta(description="The names or addresses of storage nodes.")] = []
    without_segments: Annotated[
        list[str], Meta(description="Instead, names from the status's log.damaged_segments.")
    ] = []

    def __post_init__(self) -> None:
        if bool(self.without) == bool(self.without_segments):
            raise ValueError("expected names in either `without` or `without_segments`")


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
            # A dead server's report stays until a controller evicts it.
            await (await self._context.retriever.confirm_snapshot(None)).probe_other_shards()
            self._has_been_ready = True


@functools.cache
def render_status_page() -> Content:
    """Return the page with its style and script inlined, and headers that allow nothing else to run."""
    directory = resources.files(__package__) / "static"
    page = (directory / "status.html").read_text(encoding="utf-8")
    policy = "default-src 'none'; connect-src 'self'; img-src data:; frame-ancestors 'none'"
    for tag, name in (("style", "status.css"), ("script", "status.js")):
        source = (directory / name).read_text(encoding="utf-8")
        page = page.replace(f"<{tag}></{tag}>", f"<{tag}>{source}</{tag}>")
        policy += f"; {tag}-src 'sha256-{base64.b64encode(hashlib.sha256(source.encode()).digest()).decode()}'"
    return Content([page.encode()], "text/html; charset=utf-8", f"content-security-policy: {policy}\r\n")


_get_status_reader = functools.cache(StatusReader)
_get_readiness_check = functools.cache(ReadinessCheck)


async def get_status(context: ServerContext) -> Status:
    """Return the current version, the running or last build, and the nodes."""
    return await _get_status_reader(context).read_status()


async def remove_down_node(context: ServerContext, body: NodeName) -> NodeRemoval:
    """Stop listing a server, worker or controller that is down."""
    return NodeRemoval(await remove_node(context.etcd, body.name))


async def recover_storage(context: ServerContext, body: RecoveryRequest) -> Recovery:
    """Give up storage nodes that the cluster waits for, or damaged segments, with the writes that only they have."""
    addresses = context.config.cluster.storage_nodes
    try:
        if body.without_segments:
            return await give_up_segments(context.etcd, context.files, addresses, body.without_segments)
        return await request_recovery(context.files, addresses, body.without)
    except InvalidInputError as refusal:
        raise HttpError(409, str(refusal)) from refusal


async def check_liveness(context: ServerContext) -> Health:
    """Succeed if this server is running."""
    return Health()


async def check_readiness(context: ServerContext) -> Readiness:
    """Succeed if this server can answer from the current version."""
    await _get_readiness_check(context).check_ready()
    status = context.get_serving_status()
    slots = get_shard_slots(status.shard, status.manifest.shard_count) if status else range(0)
    return Readiness("ok", (slots.start, slots.stop))


async def get_metrics(context: ServerContext) -> Content:
    """Return this server's Prometheus metrics."""
    status, is_ready = None, False
    with contextlib.suppress(UnavailableError, TimeoutError):
        status = await asyncio.wait_for(get_status(context), METRICS_ETCD_TIMEOUT_SECONDS)
    with contextlib.suppress(UnavailableError):
        await _get_readiness_check(context).check_ready()
        is_ready = True
    # The default registry holds the CPU and memory of this process.
    body = generate_latest(ServerCollector(context, status, is_ready)) + generate_latest()
    return Content([body], "text/plain; version=0.0.4; charset=utf-8")


@functools.lru_cache(1)
def _encode_openapi_document(context: ServerContext, _scenario_names: tuple[str, ...]) -> Content:
    return Content([msgspec.json.encode(create_document(context.routes, context.config))])


async def get_openapi_document(context: ServerContext) -> Content:
    return _encode_openapi_document(context, tuple(context.config.scenarios))


async def get_status_page(context: ServerContext) -> Content:
    return render_status_page()
