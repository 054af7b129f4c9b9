# Attribute columns from the build

**Problem.** Every server replayed all attribute records for each version that it loaded, into a 4-byte cell per item and attribute.
At 495 ns per cell, that is 17 CPU-minutes per attribute and load for 2B items, on every server. The planner counted 16 GB per attribute.

## What a version holds

The build writes the values at its cut, and a server applies only the later records. [The format](../../../src/coengage/index/attributes/__init__.py)
has a code per item and attribute, of as many bits as the partition needs.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Lists of values | A bit mask for up to 31 values. Otherwise the offset of the list among its partition's distinct ones, each a bitmap or numbers of 1 to 4 bytes. | One dictionary of lists for all partitions needs another shuffle, and saves nothing where most lists are distinct. |
| Numbers of values | Their rank by hash, so they don't depend on the partitions or the workers | Numbers by frequency would make more lists fit a mask, but need a global sort. |
| Items that the graph lacks | They get the first keys after the graph's, in the same columns. A load only adds their IDs to the live map. | Replaying their records: in a shop, most of a catalog may have no events. |
| A value's items | The 16,380 most popular, ordered by key, so a change finds its item by bisection | All items: 80 GB for 2B items in 10 countries each. |
| Later changes | The first change copies a page of 16 cells to the live arena | A sparse 4-byte column allocates 4 KiB per change. A hash table takes 12 to 16 bytes per change instead of up to 64, but three times as much for a catalog that is imported after the cut, as a first one is. Neither was built. |

A build now frees whatever changes hold, so the counts of replaced bytes, the sets' reference counts and the replay in reverse order are gone.
A row that repeats the version's values takes no memory, so a nightly import of the whole catalog is free.

## The stages

`attribute-records` copies the records to the workers while the cut pins them. After `index`, each item partition finds its last records,
and reports its values to their hash partitions, which number them. It then writes its cells, and sends each value the candidates for its items.
A country with 1B items would send them all to one task. So the reply has a quota from the earlier partitions' counts, and only popular items exceed it.

Two failures must not stop publication. If the workers can't read the records, the version has no columns, and servers replay the log as before.
If the columns exceed half of a version's memory, the last two stages run again without the values of the largest attributes.

## Results

`benchmarks.filters --steps 0` with 100 categories, 20,000 sellers and 5 to 15 draws of 20 countries per item, on a graph of 1.38M items. Times are CPU seconds
on a busy machine, of alternating runs. A load includes the validation, but not the download, and a replay neither fetches nor decodes the log.

| | 1.38M items: 0.5.1 | Now | 10M items, 8.6M without events: 0.5.1 | Now |
| --- | --: | --: | --: | --: |
| A server's load | 4.5, 3.8, 3.9 | 0.9, 0.3, 1.1 | 32.8, 31.8 | 3.2 |
| Bytes per item in files | | 14.7 | | 17.9 |
| Bytes per item in the live state | 43.6 | 21.3 | 54.2 | 35.9 |
| The build | | 9.1 to 10.0 | | 60 |
| All records after the cut: seconds; live bytes per item (one run) | | 5.3; 60.7 | | 48.2; 57.1 |

The codes take 42 bits per item, instead of 96. With 1.38M items, every item is still a member of its category and its seller, at 4 bytes each.
The live state has 28 MB for the 1M popular items, whatever the catalog's size, and else mostly the IDs of items without events. These are also in the files,
so **a catalog that is mostly without events saves time, but no memory.** By the format, 2B items take 10.5 GB for those codes and 1.3 GB for the sellers' members,
where the cells took 24 GB. That size was not run.

Changes after the cut became 1.2 to 1.5 times as expensive, probably because each reads the built cell and looks up the popular rank without a prefetch.

With a `task_memory` of 256 MiB and 32 partitions, a task's resident memory grew by at most 86 MiB for 6M items with two attributes, and by 148 MiB
for 1.5M items with 36 values each. The five stages took 1.0 µs per record of one value: 36% in `attribute-records`, 46% in `attribute-items`, 10% in `attribute-cells`
and 8% in the other two. Two attributes of 2B items would so add about 70 CPU-minutes to a build, once, instead of 34 to each load of each server.

## Open

- Every build reads all records again. Stored columns could be updated, as the aggregates are.
- A `Recommender` has no columns, because it keeps its records for `get_item` and `save`, and has no later build.
- A load adds the registered IDs on one thread.
