# removal6-2: a write with another request's ID was acknowledged without an effect

Found by a model-run review of [writes4-2](../log/late-copy-of-a-command-gets-409.md).

**Symptom.** On a real cluster, a deletion with the write ID of a hide got 200 and the hide's offset. `discard` with a rollback's ID got that rollback's response,
and a rollback with a build's ID got 500. The Python clients never reuse an ID.

**Cause.** Each request with a saved ID counted as a copy.

**Fix.** The ID's key, and a command's stored response, name the request's path. A request to another path gets 400, or 409 if it is a rollback, `publish` or `discard`.
Bodies are not compared.

**Cost.** About 15 bytes per write ID in etcd. No release has stored such a key.

**Test.** `test_write_id_of_another_path_is_refused` and `test_copies_of_a_rollback_return_one_version` in tests/server/test_write_order.py.
