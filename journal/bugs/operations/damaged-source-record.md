# A damaged `.source` file made SIGHUP stop `up`

**Found by.** An independent model-run test of the operator's tools (tools2-5).

**Symptom.** With an empty `config/server-0.source`, `up` ended with a traceback, and stopped all nodes.

**Cause.** Nothing caught the decoding error.

**Fix.** A damaged file counts as missing, so the keys of `--config` apply.

**Cost.** An edit of that server's generated file is then lost.

**Test.** tests/cli/test_up_restarts.py.
