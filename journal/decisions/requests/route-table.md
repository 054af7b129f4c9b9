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

| Unread responses, one run each | Growth of RSS before | After |
| --- | --: | --: |
| 30 batches, IDs of 256 bytes | Over 5,400 MiB | 270 MiB |
| 100 batches, IDs of 36 bytes | 4,594 MiB | 235 MiB |
| 600 connections with 256 pipelined requests | 2,647 MiB | 187 MiB |

In the last run, 16 of another client's 635 reads were still shed, because the bursts overload the CPU.

With 64 connections of batches on one server, the median acknowledgement was 190 ms before and 28 ms after, against 22 to 25 ms
without them. The batches made 55,000 and 51,000 lists/s (one run each, on a busy machine).

## Restarts behind a proxy

A stopping server closed its keep-alive connections unannounced, and a proxy doesn't repeat a POST that it has sent: 2 to 10 of
30,000 requests failed per restart. It also stopped accepting while its listener stayed open, so Linux still completed
connections that nobody would read. Now it accepts the backlog, shuts the listener down, and sends `Connection: close`.

## Descriptors

With 1,024 descriptors and 1,500 idle connections, `accept` failed and new clients hung. A spare descriptor, freed to accept and
refuse, can't complete a TLS handshake, and leaves the process unable to load a version. Instead the connection limit follows
the descriptor limit, and only the newest 64 refused connections stay open.

Left: if the main process exhausts its address space inside the control channel, the request process restarts, and that request's
connection closes without a response. Both are logged. With 2 GB of address space or a 400 MB data limit, a server exits with
`can't start new thread`.
