# The binary response and the Go client

**Problem.** Go's `encoding/json` took 112 µs for 200 candidates, more than the server needs for the answer. A Go client that only retried had its
timeout as its p99 while a server was paused, and lost all reads during a storage outage, for lack of `min_version`.

## The format

| Question | Choice | Rejected |
| --- | --- | --- |
| Scores | Doubles, so that both formats have equal values | Floats save 4 of 17 bytes per candidate, but 0.91 becomes 0.9100000262 |
| IDs | A terminator that UTF-8 lacks, so that a language splits them in one library call | Lengths need a loop. An ID may contain NUL. |
| Batches | Results in a row, each with its size | A header of their own |
| OpenAPI | A sentence in each description | As a response type, generated clients may accept it without a decoder |

The format is a field of the request, so it crosses both kinds of forwarding, and one batch can mix formats. `Accept` became a header that must
stay the same within a pattern. Writing it costs the server [as much as JSON](../../measurements/requests/read-routes.md).

Decoding on a busy machine, in µs:

| | JSON | Binary |
| --- | --: | --: |
| Go 1.19, 200 candidates (`go test -bench .`, three runs) | 212 to 270 | 9.8 to 10.6 |
| Python, 200 integer IDs; UUIDs (best of seven) | 22.2; 25.5 | 22.3; 25.7 |
| Python, 20 integer IDs; UUIDs | 2.7; 3.1 | 4.9; 5.8 |

**Wrong guess:** that Python would gain too. Both msgspec and `split` with `struct` spend their time on creating 400 objects. So the Python clients keep JSON.

## The Go client

- `net/http` doesn't pipeline, and closes a connection when a request is cancelled, which is what [collapsed servers](../requests/overload.md). So the
  client owns its sockets, uses only `http.ReadResponse`, and drops late responses.
- A further connection opens when each has 4 unanswered requests. Batches and similar users have connections of their own.
- Every read but similar users is a POST, so `json.Marshal` is the only encoder.
- It only reads. Writes gain nothing from routing or pipelining.
- Its budgets are counters, without the Python client's decay: a tenth of the calls, and bursts of 100.

Its latency during faults was not measured. The tests show that no call fails with a paused, resetting, draining or refusing server.
