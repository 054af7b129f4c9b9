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
