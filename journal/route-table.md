# One route table, and one budget for reads

**Problem.** A route off the hot path passed httptools, an aiohttp client, a Unix socket, uvicorn and FastAPI. Small event
batches took a second way around all that. A route's properties were in five places, errors were converted twice, and the
OpenAPI document was a relabelled 3.1 that generators refused. Batches were ranked in the process that commits events: with 64
connections of them, the median acknowledgement rose from 30 to 575 ms. And 30 batch responses that nobody read took 6 GB.

## Routes

`app/routes.py` lists each route once. A handler's annotations give its query, body and response types, so parsing and the
document can't disagree. A test validates the document.

| How a request reaches the main process | Result |
| --- | --- |
| FastAPI, called as an ASGI function from the control channel | Keeps two tables and two error conversions. Not built. |
| One pickled call, with a second socket pair for large bodies | An export file would be copied whole on a request process's event loop. Not built. |
| Calls of at most 1 MiB on the one channel, each after the previous reply | Chosen. A lease confirmation waits for one chunk per transfer, and a slow reader holds one chunk in the request process. |

## Memory

The largest valid batch response is 1,000 lists of 1,000 IDs of 256 bytes: 270 MB.

| Option | Result |
| --- | --- |
| Stream a batch as the client reads it | Needs little memory, but a slow reader keeps a version loaded, and a lost shard truncates a 200. Not built. |
| Reserve each request's worst case | That is 270 kB for one list. It would refuse most of an ordinary load. Not built. |
| Count the actual bytes, and refuse the expensive requests first | Chosen. |

A batch starts only if its worst case is free, and one runs at a time. A connection with unread responses gets 503 once a
quarter of the budget is used. So a client that reads its responses is refused only at the full limit, where a connection that
adds unsent bytes is closed. Writes have their own budget, because a read key must not be able to stop ingest.

The old code leaked budget: the body of a POST whose response a kernel sent stayed counted until its connection closed.

## Descriptors

With 1,024 descriptors and 1,500 idle connections, `accept` failed and new clients hung. A spare descriptor, freed to accept and
refuse, can't complete a TLS handshake, and leaves the process unable to load a version. Instead the connection limit follows
the descriptor limit, and only the newest 64 refused connections stay open.
