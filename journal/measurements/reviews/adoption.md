# Adoption: two jobs from the documentation alone

Someone who had not read the source went from two raw exports (MovieLens, DeskDrop) to recommendations in an
application, and then ran a cluster from `coengage init` on loopback addresses with TLS and API keys. All times are from
a shared 32-core machine at a load average of 23 to 41, and are single runs unless several are listed.

## The worst gap: the first run of the README example

With three events and an empty kernel cache, it took half a minute, most of it inside the first `recommend`. With a warm
cache it takes 2.6 s. numba compiles one kernel at a time per process, so `fit` and `evaluate` now compile the serving
kernels in three subprocesses while the build compiles its own. A warm cache starts no subprocess.

| Alternating runs | Import and `fit` (s) | First `recommend` (s) |
| --- | --- | --- |
| Before | 12.9, 12.7, 13.2 | 18.0, 17.3, 20.3 |
| After | 14.7, 14.9, 13.6 | 0.1, 0.1, 0.1 |

The rest is the build's kernels. Compiling those in parallel would need a maintained list of their array signatures, and
the largest serving kernel (8.6 s) would still bound the time, so it was not tried.

## Other fixes

| Symptom | Cause | Change |
| --- | --- | --- |
| With custom event types, a file without a type column could not be imported | The default `click` was filled in after renaming | `--event-type click=view` applies, and the error says so |
| Before the first version, `export` was silent for 61 s and `recommend` for 10 s | The client retries 503 | Both check the status first |
| `hide -3499919498720038879`: "No such option" | DeskDrop's IDs are negative | Negative numbers are IDs. Accepting every unknown option would let `delete-user --dry-run 7` delete. |
| Errors for no cluster, no key and an unknown certificate named no remedy | Raw library text | They name the command or option |
| A client's first `send_events` stalled its event loop for 735 ms | Importing PyArrow and pandas | 43 ms. Moving only the import to a thread gained nothing (868 ms): PyArrow imports pandas at its first conversion. |
| Four threads made `Recommender.recommend` take 326 and 372 µs, against 57 and 84 for one | Every kernel call hands over the GIL | One lock per request: 113 and 139 µs |
| Pickling a `Recommender` failed after 3.7 s, and an empty input gave an empty model | No check | Both are refused at once |
| A custom encoder's NaN or wrong shape failed inside faiss or NumPy | No check, and no documentation of the interface | The output is checked, and docs/api.md has a tested example |
| With a shard unserved and no worker, the status showed only nodes that were down | Only the page derived problems, and not these | `problems` in the status, shown by the command and the page |
| A build after restarting the controllers took 18.5 and 19.8 s, not 9 | Workers spent their 10 s timeout on the exited scheduler | They poll its key while connecting: 11.3 and 12.0 s |
| Restoring 74,000 events took 13.4 s | A commit for each of about 600 small segments | Small segments share a commit: 2.7 s |
| Dask's warnings broke the JSON logs | Warnings bypassed logging | They are captured |

## What worked

- `make demo` from a fresh clone with an empty cache: 61 s. `up` with a warm cache: 6 s.
- Hide, unhide and delete reached all four servers 152, 164 and 181 ms after their acknowledgements.
- None of 11,263 reads and 1,396 writes failed while two servers and a worker joined, 2 shards became 3, every node was
  restarted, and a server and a worker left. The restored cluster had the same 70,743 events and kept its hidden item.
- Ctrl-C during `import`, `up`, `demo` and `evaluate` printed no traceback.
- 180 variants of four CSV and JSON Lines files gave no silent misread and no crash of a reader.
- On 1.6M events and 4 cores, an untuned `fit` took 7.4 s from a path or pandas, 9.5 s with Python string IDs, and 10.4 s
  from Polars. `save` took 0.7 s and `load` 55 ms.

| Per user, 200 candidates, 100,000 to 170,000 events | `Recommender` | `Client` | `AsyncClient` |
| --- | --- | --- | --- |
| Single calls | 87 µs | 1,430 µs, sequential | 490 µs, concurrent |
| `recommend_batch` | 57 µs | 74 µs | Not measured |

## Left as it is

- Tuning takes about 10 s of a 14 s fit on 100,000 events, and keeps only about two cores busy.
- Over plain HTTP, a timestamp in Unix seconds is read as milliseconds, as the interface defines it, and so falls in 1970.
  Unknown fields such as `type` are ignored. The Python client and `import` infer the unit.
- A stopped worker or controller leaves the node list instead of showing as down. The status reports it only when none
  is left.
- etcd prints a few plain lines at start, before it switches to JSON.
