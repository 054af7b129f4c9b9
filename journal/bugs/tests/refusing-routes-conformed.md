# weakened-19: a route that refused everything conformed to the OpenAPI document

**Found by** an independent model-run audit of the tests at 304adf9. Schemathesis accepted every 503, and every 400 of three routes.

**Fix.** A hook records all responses. tests/api/conformance.py accepts such a refusal only by its detail, and requires one success per route.
The routes that need a held graph, an exported file's name or a lost storage node must give their specific refusal instead. The seed and the 25 examples are unchanged.

It showed that the schema of `POST /v1/writes/cancel` lacked the pattern of a write ID, so that no generated request succeeded. The schema has it now.
`POST /v1/recover` needs names in exactly one of two lists, which its schema doesn't state, so that 400 is a fourth exemption.

**Test.** tests/api/test_conformance.py, and `test_server_conforms_to_its_openapi_document`.
