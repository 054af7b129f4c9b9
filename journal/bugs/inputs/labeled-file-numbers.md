# `day10part1` was read before `day9part10`

Found by an independent model-run test of the clients and connectors (connectors2-7).

**Symptom.** `import-items` of a directory kept the older file's attributes.

**Cause.** The fix of inputs1-2 kept the text order of all paths whose words have equal widths.

**Fix.** Such paths are sorted by value if they differ only in numbers, and a label that is not hexadecimal separates two numbers.

**Cost.** None.

**Test.** tests/events/test_misread_tables.py: `test_labeled_numbers_are_compared_by_value`.
