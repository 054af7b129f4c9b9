"""The OpenAPI document, generated from the route table and the types that also parse requests."""

from collections.abc import Iterable, Mapping
from http import HTTPStatus
from importlib import metadata
from typing import Any

import msgspec

from coengage.config import Config
from coengage.core.binary_results import BINARY_MEDIA_TYPE
from coengage.core.errors import Problem
from coengage.events.decoding import JSON_MEDIA_TYPE
from coengage.roles.server.http.responses import PROBLEM_MEDIA_TYPE
from coengage.roles.server.http.route import Route

# In OpenAPI 3.1, 7.0 is an integer. The server refuses it, because a float may be a rounded ID.
OPENAPI_VERSION = "3.0.3"
Schema = dict[str, Any]


def _describe_type(value_type: Any, components: Schema) -> Schema:
    """Return the schema of `value_type`, and add those that it refers to to `components`."""
    if value_type is bytes:
        return {"type": "string", "format": "binary"}
    (schema,), schemas = msgspec.json.schema_components([value_type], ref_template="#/components/schemas/{name}")
    components.update(schemas)
    return schema


def _describe_content(types: Mapping[str, Any], components: Schema) -> Schema:
    return {media_type: {"schema": _describe_type(value_type, components)} for media_type, value_type in types.items()}


def _list_scenarios(schema: Schema, config: Config) -> None:
    if (option := schema["properties"].pop("scenario", None)) and config.scenarios:
        schema["properties"]["scenario"] = option | {"enum": list(config.scenarios)}


def _describe_parameters(route: Route, config: Config) -> list[Schema]:
    parameters = []
    if "name" in route.annotations:
        parameters.append({"name": "name", "in": "path", "required": True, "schema": {"type": "string"}})
    if query_type := route.annotations.get("query"):
        query = msgspec.json.schema(query_type)["$defs"][query_type.__name__]
        _list_scenarios(query, config)
        parameters += [
            {"name": name, "in": "query", "required": name in query["required"], "schema": schema}
            for name, schema in query["properties"].items()
        ]
    return parameters


def _describe_responses(route: Route, components: Schema) -> Schema:
    contents = {route.status: route.response_types or {JSON_MEDIA_TYPE: route.annotations["return"]}}
    contents |= {status: {PROBLEM_MEDIA_TYPE: Problem} for status in (400, *route.error_statuses, 503)}
    responses = {
        str(status): {"description": HTTPStatus(status).phrase, "content": _describe_content(types, components)}
        for status, types in contents.items()
    }
    description = "An API key is missing or lacks a scope, or a limit is exceeded"
    return responses | {"4XX": responses["400"] | {"description": description}}


def _allow_null_options(schema: Schema) -> None:
    """Describe that `parse_body` reads null as the default."""
    for name in schema["properties"].keys() - schema["required"]:
        option = schema["properties"][name]
        keywords = {key: option.pop(key) for key in ("default", "description") if key in option}
        alternatives = [other for other in option.get("anyOf", [option]) if other != {"type": "null"}]
        schema["properties"][name] = keywords | {"anyOf": [*alternatives, {"type": "null"}]}


def _describe_operation(route: Route, config: Config, components: Schema) -> Schema:
    name = route.handler.__name__
    operation: Schema = {
        "operationId": name,
        "summary": name.replace("_", " ").capitalize(),
        "description": route.handler.__doc__,
        "parameters": _describe_parameters(route, config),
        "responses": _describe_responses(route, components),
    }
    if "is_binary" in route.annotations:  # As a response type, generated clients would accept it without a decoder.
        operation["description"] += f" With `Accept: {BINARY_MEDIA_TYPE}`, the response is binary."
    if route.get_body_types:
        content = _describe_content(route.get_body_types(tuple(config.events.weights)), components)
        operation["requestBody"] = {"required": True, "content": content}
    elif body_type := route.annotations.get("body"):
        content = _describe_content({JSON_MEDIA_TYPE: body_type}, components)
        operation["requestBody"] = {"required": True, "content": content}
        _list_scenarios(components[body_type.__name__], config)
        _allow_null_options(components[body_type.__name__])
        if constraint := getattr(body_type, "extra_json_schema", None):
            # Without the double negation, client generators turn `anyOf` into a union that lacks all other fields.
            components[body_type.__name__]["not"] = {"not": constraint}
    if route.scopes and any(config.security.api_keys.values()):
        operation["security"] = [{"apiKey": []}]
        operation["description"] += f" The API key needs the scope {' or '.join(route.scopes)}."
    return operation


def _convert_schemas(value: Any) -> Any:
    """Rewrite the keywords of JSON Schema 2020-12 that OpenAPI 3.0 lacks."""
    match value:
        case {"anyOf": [*alternatives], **keywords} if {"type": "null"} in alternatives:
            first, *others = (other for other in alternatives if other != {"type": "null"})
            if "type" not in first:  # `nullable` needs a `type` beside it, which a reference can't have.
                first, others = {"type": "object", "enum": [None]}, [first, *others]
            first = {**first, "nullable": True}
            return _convert_schemas(keywords | ({"anyOf": [first, *others]} if others else first))
        case {"prefixItems": [first, *others], **keywords} if all(other == first for other in others):
            return _convert_schemas(keywords | {"items": first})
        case {"required": [], **keywords}:
            return _convert_schemas(keywords)
        case dict():
            return {key: _convert_schemas(child) for key, child in value.items()}
        case list():
            return list(map(_convert_schemas, value))
    return value


def create_document(routes: Iterable[Route], config: Config) -> Schema:
    paths: Schema = {}
    schemas: Schema = {}
    for route in routes:
        if route.is_documented:
            paths.setdefault(route.path, {})[route.method.lower()] = _describe_operation(route, config, schemas)
    package = metadata.metadata("coengage")
    scheme = {"type": "http", "scheme": "bearer", "description": "Required if security.api_keys is set."}
    return {
        "openapi": OPENAPI_VERSION,
        "info": {"title": "coengage", "description": package["Summary"], "version": package["Version"]},
        "paths": _convert_schemas(paths),
        "components": {"schemas": _convert_schemas(schemas), "securitySchemes": {"apiKey": scheme}},
    }
