# Rows after a second header with new names were misread

Found by an independent model-run test of the clients and connectors (connectors3-3).

**Symptom.** After `user_id,item_id,page`, a header `user_id,shop,item_id` made shops the items, `#item_id,user_id,page` swapped the IDs,
and `user_id,item_id,event_type` turned likes into clicks.

**Cause.** A row was a header only if its ID cells had listed spellings of the first header's names, and only used columns were compared.

**Fix.** A row that has the names of all ID columns in any cells is refused if it gives a field another position. This applies to names that
end in `id`, since `user` or `item` may be values.

**Cost.** One pattern search per block: 3M rows took 0.71 to 1.02 CPU seconds instead of 0.67 to 0.81, in five runs on a busy machine. A
file with such names as values needs `--id-format text`.

**Test.** `test_second_header_with_new_names_is_refused` in tests/events/test_ambiguous_syntax.py.
