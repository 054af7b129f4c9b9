# A retried rollback got 409 although it had taken effect

Found by a model-run review of the write path (writes3-3).

**Symptom.** A second `POST /v1/rollback` with the same write ID got 409 "was replaced by one of an earlier version". That invites
another rollback, which undoes the first. A second `publish` of a held graph got 409 too.

**Cause.** Each copy derived its source and target from the current status, which the first had changed.

**Fix.** The transaction that saves a rollback, `publish` or `discard` stores the versions and the hold that it has read, beside its
write ID. A later copy starts from those.

**Cost.** One etcd read per such command, and a key that expires with the ID.
A copy that follows further versions is [writes4-2](late-copy-of-a-command-gets-409.md).

**Test.** `test_copies_of_a_rollback_return_one_version` and `test_copies_of_a_publish_request_succeed`.
