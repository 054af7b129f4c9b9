# Nanoseconds gave another millisecond in some columns

Report ID: core1-5.

Found by a lead of an independent model-run test of the core (core1).

**Symptom.** In a uint64 column, or as text beside another spelling, a time could be 1 ms off, so its copy counted twice.
`13:00 AM` was read as 01:00.

**Cause.** Both columns went through float64.

**Fix.** uint64 is divided as an integer, and text moves to the middle of its millisecond first. An hour above 12 with AM is
invalid.

**Cost.** One more pattern for columns of mixed spellings.

**Test.** tests/events/test_timestamp_parser.py: `test_nanoseconds_are_rounded_down_in_every_column`.
