# From the socket to the engine and back

**Problem.** The engine needs 11 to 25 µs per request. At `baseline`, a saturated request process needed about 100 µs.
The rest was sockets, the event loop, HTTP parsing, validation and Python objects.

"Shared" figures come from a machine that other jobs loaded, where identical runs differ by up to 2x. "Idle" figures
come from otherwise idle 32-vCPU virtual machines, which still differ by about 25% from one to the next.
[serving-results.md](../../measurements/requests/serving-results.md) has the final figures.

## Roofline

A request needs a share of an `epoll_wait`, one `recv` and one `send` of about 4 kB. Servers that do nothing else,
under `wrk` with 256 connections (single runs, light background load):

| Server | CPU-µs per request |
| --- | --- |
| C, woken for each event | 10.0 |
| C, polling every 2 ms | 9.0 (epoll 0.25, recv 0.86, send 7.7) |
| uvloop protocol without any parsing, polling every 2 ms | 15.3 |

With the engine's best 11.4 µs, the floor is about 20 µs with one shard. On loopback, `send` also runs the client's
TCP receive path, which is half of its time. With thousands of connections each socket is cold in the cache, and Linux
takes 16 to 22 µs. No kernel function has more than 4% of the profile.

## Options

- **uvloop, httptools and msgspec for every request** (`baseline`). It remains the path for TLS, item lists, non-ASCII IDs
  and a connection's first request.
- **A cached template in Python.** Not built: the table shows that uvloop's 6 µs would remain.
- **A whole HTTP parser in a kernel.** Not built: a second parser would have to agree with llhttp on every malformed
  input, and would need its own copy of validation and authorization.
- **Direct mode** (chosen, commit b3720cd). Python parses, authorizes and validates a request, and derives a byte
  pattern from it, with wildcards for the user ID and for tracing headers. The socket then moves to a private epoll
  set. One kernel receives and matches requests into records that the engine reads, and another sends the engine's
  output. A different byte, a partial write, an error or an out-of-order response returns the socket to uvloop. The
  API key is part of the pattern. Tests fuzz the matcher against the parser.
- **Edge-triggered epoll and io_uring.** Not built. Polling sockets again and looking up descriptors are about 3% of
  the profile together.

Direct mode alone lowered a saturated process's user time from 77 to 43 µs per offered request (shared, 2M nodes, single
runs; the second run refused 17% of its requests, so the gain per response is nearer 25 µs). The interpreter is now 5 to 6%
of a saturated process with one shard, and 9% with eight. Linux is 40 to 45%, and the kernels 45 to 50%.

## Connections

`SO_REUSEPORT` assigns by hash, which is uneven for a few long-lived connections, and lets a second cluster bind the
same port. Request processes instead share one listener, and pass each accepted descriptor to the next in rotation.

A new connection costs about 140 µs more than a request, and closing it 40 µs (shared). **Wrong guess:** that 64 accepts
per loop iteration were harmless. A delay makes an open-loop client open connections, whose cost causes more delay.
Eight servers that could answer 100,000 requests/s answered 25,000 when offered 240,000. With 16 accepts per iteration,
rare full garbage collections and earlier shedding (one commit, not measured apart), they answered 71,000 of 200,000. It
is now 4 per iteration: with one, new connections waited for seconds under load.

Later it was 8. Under overload an iteration takes about 60 ms, so a health probe once waited 28 s behind 3,500 connections. While
connections are waiting, the count now follows the elapsed time, at 500 a second and up to 32. That scenario was not measured again.

Full collections scan every connection's objects, so they are 100 times rarer than by default. A failed request's
traceback can then retain an unloaded version's memory; a weak reference detects that and triggers one collection.
