"""A version's item attributes, as of its log cut. See journal/decisions/memory/attribute-columns.md.

An attribute's number is its index in `attributes.names`, and a value's number is its rank by the hash of "name:value".
Items with values that the graph lacks are registered items. Their keys follow the graph's indexes, in hash order.

A cell file covers one range of item hashes, and a value file one range of value hashes. Their arrays for one attribute
are named "attributes.<number>.<array>".

Cell file:
    attributes.keys     The first and the end key of its items of the graph, and then those of its registered items.
    attributes.ids      The encoded IDs of its registered items.
    width, codes        A code of `width` bits for each of those keys. cells.py defines the codes.
    sets                A zero byte, and the distinct encoded sets of those items.
Value file:
    directory           The first row of each bucket of hashes. The rows are the values, by number.
    term_offsets, terms The encoded "name:value" of each row.
    item_counts         The number of items with the value.
    member_offsets, members
                        The ascending keys of its MAX_MEMBER_COUNT most popular items.
The first value file also has `attributes.names`, encoded like IDs, and `attributes.columns`, with a ColumnShape each.
"""
