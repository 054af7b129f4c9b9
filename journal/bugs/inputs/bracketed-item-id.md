# Item tables refused IDs that `import` reads

**Found by.** An independent model-run test of the input fixes (inputs2-6).

**Symptom.** `import-items` took `[New] Tent, green [2024]` and `{"shop":1,"sku":2}` for lists. 0.5.0 read them.

**Cause.** The fix of connectors2-4 refused any comma between brackets.

**Fix.** The comma must precede the first `]`, and a JSON object is no list.

**Cost.** None.

**Test.** `test_item_table_accepts_a_bracketed_id_of_an_event` in tests/events/test_unambiguous_files.py.
