"""The declaration of a route, which drives access control, validation, dispatch and the OpenAPI document."""

import functools
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass
from typing import Any, Literal, get_type_hints
from urllib.parse import unquote

from coengage.config.cluster import Scope
from coengage.roles.server.http.parameters import parse_body, parse_query
from coengage.roles.server.http.parser import HttpRequest
from coengage.roles.server.http.responses import HttpError, encode_response

NAME_PARAMETER = "{name}"
PUBLIC: tuple[Scope, ...] = ()
ANY_KEY: tuple[Scope, ...] = ("read", "write", "admin")
READ: tuple[Scope, ...] = ("read", "admin")
WRITE: tuple[Scope, ...] = ("write", "admin")
ADMIN: tuple[Scope, ...] = ("admin",)


@dataclass(frozen=True, eq=False)
class Route:
    """`handler` takes a context, and any of these by name:

    - `query`, `body`: validated against their annotations, which are msgspec types.
    - `name`: the rest of the request's path, if `path` ends with NAME_PARAMETER.
    - `request`: the HttpRequest, for a body that is not JSON.
    - `is_binary`: whether the client prefers the binary response.

    It returns a msgspec value or a Content. Its name, docstring and annotations describe the OpenAPI operation.
    """

    method: Literal["GET", "POST", "OPTIONS"]
    path: str
    scopes: tuple[Scope, ...]  # An API key needs one of these. Empty for a public route.
    handler: Callable[..., Any]
    # "main": a coroutine in the main process, with a ServerContext. "ingest": one in the ingest process, with an
    # IngestContext. "read": one in a request process, with a Retriever. "batcher": a function with a Retriever, which
    # returns the arguments of `Batcher.submit_request`.
    runner: Literal["main", "ingest", "read", "batcher"] = "main"
    concurrency: int = 1  # How many requests of a "read" route a process runs at once.
    response_limit: int = 0  # The bytes of the memory budget that a "read" with a large response needs free.
    body_limit: int = 2 << 20  # In bytes, before and after decompression.
    status: int = 200
    error_statuses: tuple[int, ...] = ()  # Beside 400 and 503.
    response_types: Mapping[str, Any] | None = None  # By media type, if the return annotation is not the JSON type.
    get_body_types: Callable[[tuple[str, ...]], Mapping[str, Any]] | None = None  # The same, from the event types.
    is_documented: bool = True

    @functools.cached_property
    def annotations(self) -> dict[str, Any]:
        return get_type_hints(self.handler)

    def is_retrieval(self) -> bool:
        return self.runner in ("read", "batcher")

    def is_write(self) -> bool:
        return self.method == "POST" and not self.is_retrieval()

    def parse_arguments(self, request: HttpRequest) -> dict[str, Any]:
        """Return the handler's keyword arguments, or raise InvalidInputError."""
        annotations = self.annotations
        arguments: dict[str, Any] = {"request": request} if "request" in annotations else {}
        if "query" in annotations:
            arguments["query"] = parse_query(request.query, annotations["query"])
        elif request.query and self.method == "POST":
            raise HttpError(400, f"POST {self.path} takes its parameters in the JSON body, not in the query")
        if "body" in annotations:
            arguments["body"] = parse_body(request.decode_body(self.body_limit), annotations["body"])
        if "is_binary" in annotations:
            arguments["is_binary"] = request.prefers_binary()
        if "name" in annotations:
            arguments["name"] = unquote(request.path[len(self.path) - len(NAME_PARAMETER) :])
        return arguments

    async def run_handler(self, context: object, request: HttpRequest) -> list[bytes]:
        """Return the chunks of the HTTP response."""
        return encode_response(await self.handler(context, **self.parse_arguments(request)), self.status)


class RouteTable:
    def __init__(self, routes: Iterable[Route]) -> None:
        self.indexes = {route: index for index, route in enumerate(routes)}
        self._routes: dict[str, dict[str, Route]] = {}  # By path and method.
        for route in self.indexes:
            methods = ("GET", "HEAD") if route.method == "GET" else (route.method,)
            self._routes.setdefault(route.path, {}).update(dict.fromkeys(methods, route))
        self._prefixes = [path.removesuffix(NAME_PARAMETER) for path in self._routes if path.endswith(NAME_PARAMETER)]

    def find_route(self, request: HttpRequest) -> Route | None:
        return self._find_methods(request.path).get(request.method)

    def get_route(self, request: HttpRequest) -> Route:
        """Raise HttpError with 404 or 405 if no route matches."""
        if not (routes := self._find_methods(request.path)):
            raise HttpError(404, f"no route has the path {request.path}")
        if request.method not in routes:
            raise HttpError(405, f"{request.path} does not allow {request.method}", f"allow: {', '.join(routes)}\r\n")
        return routes[request.method]

    def _find_methods(self, path: str) -> dict[str, Route]:
        return self._routes.get(path) or next(
            (self._routes[prefix + NAME_PARAMETER] for prefix in self._prefixes if path.startswith(prefix)), {}
        )
