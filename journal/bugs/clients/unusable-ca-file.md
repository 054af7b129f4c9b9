# An unusable `ca_file` raised no `CoengageError`

Found by an independent model-run test of the clients and connectors (connectors4-4).

**Symptom.** A missing file raised `FileNotFoundError`, and one without a certificate `SSLError`. Neither named the file.

**Cause.** The error of `ssl.create_default_context` was not converted.

**Fix.** It becomes an `InvalidInputError` with the option and the path.

**Cost.** None.

**Test.** tests/api/test_client_liveness.py: `test_unusable_ca_file_is_invalid_input`.
