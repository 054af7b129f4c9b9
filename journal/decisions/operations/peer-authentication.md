# Authenticating internal ports

**Problem.** Every internal port must authenticate its peer. etcd and Dask have mutual TLS built in and carry few bytes.
The file service carries a build's whole shuffle (budget: 12 kB and 200 CPU-µs per graph node), and shard reads are on
the request path.

## Options

1. **Mutual TLS** through the event loop's SSL transport.
2. **An HMAC on each request.** Not built: it costs CPU per message, and replay protection needs clocks or per-peer
   state. Clock jumps are among the faults that must be harmless.
3. **An HMAC challenge per connection**, in both directions, after which the transport is handed to the real protocol.

`python -m benchmarks.peer_traffic` (in release 0.4.0): three alternating runs on loopback, on a 32-core machine with other load. CPU is
the sum of both ends. Rows are 256 bytes, a quarter of a 256 MB file, gathered with Arrow's `take`.

| CPU | Plain TCP | HMAC challenge | Mutual TLS |
| --- | --- | --- | --- |
| Put, s/GB | 2.23, 1.96, 2.08 | 1.97, 1.97, 2.04 | 4.09, 3.36, 3.86 |
| Download, s/GB | 3.36, 2.18, 2.53 | 2.47, 2.39, 2.55 | 3.82, 4.22, 3.89 |
| Row multi-get, s/GB | 3.47, 1.73, 1.61 | 1.89, 1.63, 2.12 | 3.35, 4.70, 3.96 |
| 4 kB range read, µs | 858, 631, 628 | 716, 573, 642 | 838, 776, 684 |
| Round trip with a 16 kB reply, µs | 23.3, 20.7, 23.3 | 23.8, 20.7, 22.6 | 48.3, 53.2, 50.9 |

## Decision

The challenge is the default: its cost is within the noise of plain TCP. TLS adds about 2 s/GB, which at the traffic
budget is 24 µs per graph node (12% of the build's CPU budget), and 28 µs per 16 kB of shard replies.

The challenge stops anyone who can only connect to a port. It does not stop someone who can read or alter packets, so
TLS stays available as `security.encrypt_data`. The signature covers the listening address, so a process that takes a
dead node's port can't relay a handshake to a live node.

All nodes share one certificate, and the authority's key is discarded. Certificates per node would allow revoking one
host, but every node can already write to etcd and run tasks on the workers, and adding a host would need that key.

## Defaults since 0.5.0

An option that most operators never find protects nobody, so `init` now sets `encrypt_data`, and issues certificates for
the public port. Their authority is not the internal one, and its key stays in the output directory for added servers.

`up` had no secrets, so any local user could run code through Dask. It now creates them, and uses the challenge for data:
loopback traffic can't be read without root. Unix sockets would be cheaper for etcd, but we could not test its gateway on
them beyond version 3.5. TLS raises the cost of the smallest etcd read from 1,365, 1,338 and 995 CPU-µs to 1,927, 2,018
and 1,750. In a whole cluster that was hardly visible. Two clusters of two shards ran side by side, with 200 events/s and
50 requests/s each, for three periods of 20 s:

| CPU-ms per second | Python processes | etcd |
| --- | --- | --- |
| Without secrets | 278, 253, 265 | 79, 79, 75 |
| With secrets | 281, 263, 257 | 81, 83, 77 |

## Cost for ingest

`python -m benchmarks.ingest_cost --shards 4 --seconds 40 --rate 463000`, with the `[security]` settings in `--config`. One run
each on 4 cores of a busy machine, in CPU-ms per second. The difference of 9% is no larger than the spread of such runs.

| | Total | Storage | etcd | Servers | Acknowledgement p50, p99, ms |
| --- | --: | --: | --: | --: | --- |
| HMAC challenge | 1,802 | 464 | 107 | 1,231 | 137, 285 |
| `encrypt_data` | 1,958 | 542 | 109 | 1,307 | 141, 263 |
