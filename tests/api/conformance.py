"""The refusals that are correct for requests which conform to the OpenAPI document."""

import re

_UNAVAILABLE_DETAIL = "below min_version"
# The rules that a schema can't state, by route.
_INVALID_DETAILS = {
    "POST /v1/retractions": "needs a bound|not seconds|is above last_offset|is not before end_time",
    "POST /v1/items": "attribute's name must be|attribute names",
    "POST /v1/nodes/remove": "is running|is a storage node",
    "POST /v1/recover": "expected names in either",
}
# These routes succeed only in a state that generated requests don't reach. Other tests cover that state.
_UNREACHED_DETAILS = {
    "POST /v1/held-graph/publish": "no graph is held back",
    "POST /v1/held-graph/discard": "no graph is held back",
    "GET /v1/export/files/{name}": "has this file",
    "POST /v1/recover": "Conflict",
    "POST /v1/promote": "is no follower",
    "POST /v1/imports": "import into log.archive",
    "GET /v1/imports": "no import has this import_id",
    "POST /v1/imports/cancel": "no import has this import_id",
}


def _is_wrong_refusal(response):
    if response["status"] == 503:
        return _UNAVAILABLE_DETAIL not in response["body"]
    pattern = _INVALID_DETAILS.get(response["route"])
    return response["status"] == 400 and response["is_valid"] and pattern and not re.search(pattern, response["body"])


def _is_accepted(response):
    detail = _UNREACHED_DETAILS.get(response["route"])
    return response["status"] < 300 or (detail and detail in response["body"])


def list_violations(responses):
    """Return the refusals without a valid cause, and the routes that accepted no request."""
    routes = {response["route"] for response in responses}
    refusing_routes = routes - {response["route"] for response in filter(_is_accepted, responses)}
    return [*filter(_is_wrong_refusal, responses), *sorted(refusing_routes)]
