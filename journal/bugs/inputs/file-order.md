# Files named by ULID were read out of order

Found by an independent model-run test of the input fixes (inputs1-2).

**Symptom.** `import-items` of a directory kept the older file's attributes. The fix of issue 44 introduced this.

**Cause.** Numeric order compared the digit runs inside a ULID or a hexadecimal counter by value.

**Fix.** Paths whose words have equal widths keep their text order. Paths that mix such names with unpadded numbers have no
guaranteed order.

**Cost.** None.

**Test.** tests/events/test_unusual_files.py: `test_files_are_read_in_the_order_of_their_counters`.
