"""The OpenAPI document, generated from the msgspec types that also parse requests and encode responses."""

import functools
from collections.abc import Mapping, Sequence
from http import HTTPStatus
from typing import Any

import msgspec
from fastapi import FastAPI, Response

from coengage.events.decoding import JSON_MEDIA_TYPE
from coengage.roles.server.http.access import get_required_scopes
from coengage.roles.server.http.problems import PROBLEM_MEDIA_TYPE

# In OpenAPI 3.1, 7.0 is an integer. The server refuses it, because a float may be a rounded ID.
OPENAPI_VERSION = "3.0.3"
Schema = dict[str, Any]


class Problem(msgspec.Struct):
    """An error, as in RFC 9457. A 503 response has a Retry-After header."""

    type: str
    title: str
    status: int
    detail: str


def create_json_response(value: object, status: int = 200) -> Response:
    return Response(msgspec.json.encode(value), status, media_type=JSON_MEDIA_TYPE)


def describe_operation(
    response: type | Mapping[str, type],
    *,
    query: type | None = None,
    body: type | Mapping[str, Any] | None = None,
    status: int = 200,
    error_statuses: Sequence[int] = (),
) -> Schema:
    """Return an OpenAPI operation. `response` and `body` are a JSON type, or a type for each media type."""
    components: Schema = {}

    def get_schema(value_type: Any) -> Schema:
        if value_type is bytes:
            return {"type": "string", "format": "binary"}
        (schema,), schemas = msgspec.json.schema_components([value_type], ref_template="#/components/schemas/{name}")
        components.update(schemas)
        return schema

    def describe_content(types: type | Mapping[str, Any]) -> Schema:
        types = types if isinstance(types, Mapping) else {JSON_MEDIA_TYPE: types}
        return {media_type: {"schema": get_schema(value_type)} for media_type, value_type in types.items()}

    contents = {status: response} | {code: {PROBLEM_MEDIA_TYPE: Problem} for code in (400, *error_statuses, 503)}
    responses = {
        str(code): {"description": HTTPStatus(code).phrase, "content": describe_content(types)}
        for code, types in contents.items()
    }
    responses["4XX"] = responses["400"] | {
        "description": "An API key is missing or lacks a scope, or a limit is exceeded"
    }
    operation: Schema = {"responses": responses, "x-schemas": components}
    if body:
        operation["requestBody"] = {"required": True, "content": describe_content(body)}
    if query:
        get_schema(query)
        query_schema = components.pop(query.__name__)
        operation["parameters"] = [
            {"name": name, "in": "query", "required": name in query_schema["required"], "schema": schema}
            for name, schema in query_schema["properties"].items()
        ]
    return operation


def replace_null_types(value: Any) -> Any:
    """Rewrite JSON Schema's null type as the `nullable` keyword of OpenAPI 3.0."""
    match value:
        case {"anyOf": [{"type": _} as first, *others, {"type": "null"}], **keywords}:
            first = {**first, "nullable": True}
            return replace_null_types(keywords | ({"anyOf": [first, *others]} if others else first))
        case {"type": "null"}:
            return {"type": "object", "nullable": True, "enum": [None]}
        case dict():
            return {key: replace_null_types(child) for key, child in value.items()}
        case list():
            return list(map(replace_null_types, value))
    return value


def add_openapi_route(app: FastAPI, other_paths: Schema, has_api_keys: bool) -> None:
    @functools.cache
    def create_document() -> Schema:
        document = app.openapi()
        document["paths"] = other_paths | document["paths"]
        schemas: Schema = {}
        for path, operations in document["paths"].items():
            for operation in operations.values():
                schemas |= operation.pop("x-schemas")
                if has_api_keys and (scopes := get_required_scopes(path)):
                    operation["security"] = [{"apiKey": []}]
                    operation["description"] += f" The API key needs the scope {' or '.join(scopes)}."
        scheme = {"type": "http", "scheme": "bearer", "description": "Required if security.api_keys is set."}
        components = {"schemas": schemas, "securitySchemes": {"apiKey": scheme}}
        return replace_null_types(document | {"openapi": OPENAPI_VERSION, "components": components})

    @app.get("/openapi.json", include_in_schema=False)
    async def get_document() -> Response:
        return create_json_response(create_document())
