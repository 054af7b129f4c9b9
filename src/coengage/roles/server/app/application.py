"""The FastAPI application. The request processes check API keys and size limits before they forward to it."""

from collections.abc import Mapping
from importlib import metadata

from fastapi import FastAPI, Request, Response
from starlette.exceptions import HTTPException

from coengage.core.errors import CoengageError
from coengage.roles.server.app.event_routes import add_event_routes
from coengage.roles.server.app.monitoring_routes import add_monitoring_routes
from coengage.roles.server.app.openapi import add_openapi_route
from coengage.roles.server.app.retrieval_routes import add_retrieval_routes, describe_hot_routes
from coengage.roles.server.app.version_routes import add_version_routes
from coengage.roles.server.context import ServerContext
from coengage.roles.server.http.problems import PROBLEM_MEDIA_TYPE, REFUSAL_STATUSES, encode_problem

ERROR_STATUSES = REFUSAL_STATUSES | {CoengageError: 500}


def create_problem(status: int, detail: str, headers: Mapping[str, str] | None = None) -> Response:
    return Response(encode_problem(status, detail), status, headers, PROBLEM_MEDIA_TYPE)


async def handle_error(request: Request, error: Exception) -> Response:
    if isinstance(error, HTTPException):
        return create_problem(
            error.status_code, f"{request.method} {request.scope['path']}: {error.detail}", error.headers
        )
    for error_type, status in ERROR_STATUSES.items():
        if isinstance(error, error_type):
            return create_problem(status, str(error), {"Retry-After": "1"} if status == 503 else None)
    return create_problem(500, "internal error; the server's log has the traceback")


def create_app(context: ServerContext) -> FastAPI:
    app = FastAPI(
        title="coengage",
        summary=metadata.metadata("coengage")["Summary"],
        version=metadata.version("coengage"),
        openapi_url=None,
        redirect_slashes=False,
        generate_unique_id_function=lambda route: route.name,
        exception_handlers=dict.fromkeys((HTTPException, CoengageError, Exception), handle_error),
    )
    # Routes are matched in order, so the most frequent ones come first.
    for add_routes in (add_event_routes, add_retrieval_routes, add_version_routes, add_monitoring_routes):
        add_routes(app, context)
    add_openapi_route(app, describe_hot_routes(), has_api_keys=any(context.config.security.api_keys.values()))
    return app
