"""Hooks of the schemathesis command. They append each response to responses.jsonl in its working directory."""

import json
from pathlib import Path

import schemathesis


def has_valid_names(values):
    """OpenAPI 3.0 can't restrict keys or byte lengths, so requests with an invalid attribute name are skipped."""
    options = map(values.get, ("filter", "exclude_filter", "max_per_value")) if isinstance(values, dict) else ()
    names = [
        str(text) if isinstance(option, dict) else str(text).partition(":")[0]
        for option in options
        if isinstance(option, dict | list)
        for text in option
    ]
    return all(0 < len(name.encode(errors="replace")) <= 64 and ":" not in name for name in names)


@schemathesis.hook
def filter_body(context, body):
    return has_valid_names(body)


@schemathesis.hook
def filter_query(context, query):
    return has_valid_names(query)


@schemathesis.hook
def after_call(_context, case, response):
    record = {"route": case.operation.label, "status": response.status_code}
    record["is_valid"] = case.meta.generation.mode.is_positive
    record["body"] = response.text if response.status_code >= 400 else ""
    with Path("responses.jsonl").open("a") as file:
        print(json.dumps(record), file=file)
