import json

from openapi_spec_validator import OpenAPIV30SpecValidator

from coengage.config import parse_config
from coengage.roles.server.app.openapi import create_document
from coengage.roles.server.app.routes import ROUTES


def test_document_is_valid_openapi_and_names_each_scope():
    config = parse_config({"security": {"api_keys": {"admin": ["admin-0123456789abcdef"]}}})
    document = json.loads(json.dumps(create_document(ROUTES, config)))
    assert list(OpenAPIV30SpecValidator(document).iter_errors()) == []
    assert document["paths"]["/v1/events"]["post"]["description"].endswith("scope write or admin.")
    assert "security" not in document["paths"]["/healthz"]["get"]
