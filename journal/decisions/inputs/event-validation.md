# Event validation

**Problem.** JSON, NDJSON and Arrow bodies must give the same events, name the row and field of an invalid value, and
cost at most 1 µs (Arrow) or 3.3 µs (JSON) per event up to the encoded segment. The client shares the code, so it can't
use numba.

**Design.** Every format becomes an Arrow table, and one function normalizes tables. Checks are vectorized. A loop over
rows runs only for mixed types, unusual timestamp spellings, or to find the row of a failure.

`python -m journal.experiments.ingest_encoding`, events per CPU-second, range of three runs on a shared machine:

| Batch size | Arrow, first version | Arrow | JSON, first version | JSON |
| --- | --- | --- | --- | --- |
| 1 | 3,340-3,410 | 6,350-6,620 | 5,020-5,070 | 6,220-6,520 |
| 100 | 301k-302k | 491k-501k | 319k-322k | 348k-354k |
| 1,000 | 1.99M-2.00M | 2.44M-2.58M | 825k-1,026k | 849k-861k |
| 10,000 | 5.32M-5.44M | 5.29M-5.63M | 893k-932k | 906k-963k |

**Wrong guess.** I expected the fixed cost of a batch to be negligible. It was 300 µs: about 20 Arrow kernel calls and
their wrappers. Two shortcuts, measured only together, halved it: ID lengths come from the offset buffer, and a
dictionary of known event types is kept instead of being decoded and encoded again. Arrow batches of 100 events still
miss 1M events/s. In a server, a request also costs about 1 ms in the proxy and about 2 ms in the main process (loaded
machine, 185 requests/s), so batch size matters more than anything left here.

**Untrusted Arrow.** `validate(full=True)` checks offsets, indexes and UTF-8, but three valid inputs expand without
bound:
- A compressed buffer declares its own size, and PyArrow allocates it. Refusing compression would not have been simpler,
  because PyArrow's messages don't expose that either. So the sizes are read from the FlatBuffers metadata first.
- A dictionary value or a string view is repeated in every row when decoded. Lengths are checked before decoding.
- A dictionary is validated once per record batch, so it counts once per record batch against the limit.

## Batches of 100

These take about 100 µs each, nearly all of it fixed: 45 µs to open the IPC stream and check its declared sizes, and 37 µs
to normalize. Returning an already normalized table unchanged raised the rate from 0.66M-0.86M to 0.78M-1.03M events/s,
which is still mostly below the target of 1M. Before that change, a core beside 16 busy processes reached only 0.44M to
0.51M. The rest would need our own parser of untrusted Arrow streams, which we did not write.
