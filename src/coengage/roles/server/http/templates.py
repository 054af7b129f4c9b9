"""The forms of request that kernels expect on a connection."""

import functools
from typing import NamedTuple

from coengage.jit.types import Array, Bytes, UInt8
from coengage.retrieval.requests import Request
from coengage.retrieval.routing import LIST_NAMES
from coengage.roles.server.http.header_kernels import hash_header_names
from coengage.roles.server.http.match_kernels import Form, Template
from coengage.roles.server.http.parser import HttpRequest
from coengage.roles.server.http.request_pattern import create_pattern, has_list_marker, list_read_headers
from coengage.roles.server.http.request_queue import Batch, create_batch

_MAX_FORM_COUNT = 12


class RequestForm(NamedTuple):
    pattern: bytes
    read_headers: tuple[bytes, ...]
    options: Request  # The fields that `pattern` has no marker for.
    min_version: int | None


def add_form(
    forms: tuple[RequestForm, ...], http_request: HttpRequest, request: Request, min_version: int | None
) -> tuple[RequestForm, ...]:
    """Return the form of a valid request and the newest of `forms`, or none if only Python can parse the request."""
    if not (pattern := create_pattern(http_request)):
        return ()
    lists = {name: () if has_list_marker(pattern, name) else getattr(request, name) for name in LIST_NAMES}
    options = request._replace(user_id=b"", **lists | {"seed_items": ()})  # type: ignore[arg-type]
    form = RequestForm(pattern, list_read_headers(http_request), options, min_version)
    return (form, *(other for other in forms if other.pattern != pattern))[:_MAX_FORM_COUNT]


@functools.cache  # Queued records outlive their template. Lists without a marker come from the configuration.
def _pack_lists(*lists: tuple[bytes, ...]) -> Batch:
    return create_batch([Request(**dict(zip(LIST_NAMES, lists, strict=True)))])  # type: ignore[arg-type]


def _create_prototype(form: RequestForm) -> Bytes:
    prototype = create_batch([form.options], form.min_version)
    lists = _pack_lists(*(getattr(form.options, name) for name in LIST_NAMES))
    for name in LIST_NAMES:
        prototype.records[name] = lists.records[name]
    return prototype.data


@functools.lru_cache(256)  # Connections share their templates, which then stay in the CPU's cache.
def get_template(forms: tuple[RequestForm, ...]) -> Template:
    structs = [
        Form(
            pattern=Array(UInt8, form.pattern),
            read_header_hashes=hash_header_names(form.read_headers),
            prototype=_create_prototype(form),
        )
        for form in forms
    ]
    return Template(forms=Array.from_structs(Form, structs))
