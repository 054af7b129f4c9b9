# A reload of a deeply nested file ended the server

Found by an independent model-run test of the key and archive fixes (keys4-4).

**Symptom.** With 5,000 opening brackets in its configuration file, a server exited on SIGHUP.

**Cause.** The parser's RecursionError was not caught, nor was the ValueError for a null character in a TLS path.

**Fix.** Both count as an invalid file.

**Cost.** None.

**Test.** tests/cli/test_up_restarts.py.
