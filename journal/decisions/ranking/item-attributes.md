# Item attributes in the log

**Problem.** Filters need attributes that are durable, change without a build, and are on every server. Hides already work that
way, but their code assumes few records: tailers, backups and restores read all of them at once, and a merged segment of 96 MiB is
never merged again. At 20,000 updates a second, replaced values would add 1.7 billion records a day to every replay.

## The record

| Option | Verdict |
| --- | --- |
| One record per item, with all attributes | A stock feed would have to know the category, or the server would read before it writes. |
| Records that add or remove one value | Retries would depend on order twice, and a replacement would need a read. |
| One record per item and attribute, with a list | Chosen. It is idempotent, columnar, and superseded by key. |

A table can't omit a key, so null removes there. The client marks its Arrow bodies with `coengage:nulls=keep` to send dicts with different keys.
Names are registered in etcd before their first commit, because a server has 32 columns and can't refuse a saved record. No name is ever released.

## Bounding the log

Once the merged records have doubled, a sweep rewrites each run of up to 1.5 GiB without the keys of all later merged segments. Its cursor
is the revision in the files' names, so it has no state. One segment for everything would pass the format's 4 GiB. A sweep reads the later
segments once per run, which is quadratic: it suits hundreds of millions of records, and billions need segments partitioned by slot.
Backups copy attribute segments one by one, like events. A backup that meets a sweep also takes the later merged segments, or it would lose keys.

## Late writes

Upserts use the [conflict check](../log/late-writes.md) of hides, with three changes. Its condition starts 0.3 s after the arrival, so concurrent
commits don't repeat their transactions. A marker has its last request's arrival time instead of the commit's, or a slow log would refuse
updates of a hot item that arrived in order. Attributes have their own markers, so they never delay a hide.
A batch that takes over 0.3 s to arrive and commit is still refused whenever a later update of one of its items overtakes it.

## Speed

Single runs on a busy machine.

| Change | Before | After |
| --- | --- | --- |
| One Parquet block instead of 16 for a commit of 600 records: encoding, and decoding on each server | 8.1 and 5.8 ms | 1.2 and 0.7 ms |
| Lists in CSV cells without `ast.literal_eval`, for 300,000 items | 5.6 s | 1.9 s |

The same items take 0.14 s from Arrow, 0.17 s from Parquet, 0.9 s from JSON Lines and 1.3 s from dicts.

10M items with three attributes, of which 8.6M were not in the graph, were saved in 48 s. A server's restart then took 42 s instead of 6 s.
In a smaller replay's profile, the kernel took 38%, preparing its input about 35% and decoding 18%. Those steps now overlap, as they do for events,
and that restart took 23 s, with half as many live events and updates to replay.
