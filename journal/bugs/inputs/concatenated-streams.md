# An Arrow body was saved only up to its first stream's end

Found by an independent model-run test of the clients and connectors (connectors1-3).

**Symptom.** 200, with 100 of 300 rows saved.

**Cause.** Nothing checked that the reader had consumed the body.

**Fix.** Bytes after the stream refuse the request.

**Cost.** None.

**Test.** tests/events/test_exact_events.py: `test_second_arrow_stream_refuses_the_body`.
