# The unit of a Unix time was guessed per row

**Symptom.** In one column, `99999999` was milliseconds and `100000001` seconds. `17104968000` became the year 2512.

**Cause.** The units' ranges were adjacent, so every number had a unit, whatever its column held.

**Fix.** A number of 11, 14 or 17 digits has no unit. One of 9, 12, 15 or 18 digits, a time from 1973 to 2001, is accepted only if its whole column has one unit.
Both are errors that ask for the unit.

One unit for every column was rejected. Producers with different units share batches, and a Kafka message must give the same event in any batch.
The first version also refused small numbers beside recent seconds, which would let one device with a reset clock fail a live batch.

The second version still did: HTTP refused a whole batch for one number of 11 digits, or one of 9 among milliseconds, and `consume` made the first a dead letter.
No event may be refused for its clock, so the check now applies only where a caller reads history and can set the unit: `import`, `fit`, `evaluate` and a client's backfill.
HTTP and all live events have 0.5.1's rule, in which the digit count gives the unit. A time in 2512 is clipped to the acknowledgement, like any future time.
The errors that 0.5.1 documents for other spellings stay, such as ticks and `2024031520`: accepting those would misread every event of their producer.

**Cost.** None measured: 2M rows of seconds took 0.32 to 0.42 CPU-s before, and 0.33 to 0.38 after.

**Test.** tests/events/test_timestamp_parser.py: `test_number_that_contradicts_the_unit_of_its_column_is_refused` and `test_only_history_is_refused_for_its_units`.
