# A large integer was refused after the first block of JSON

Found by an independent model-run test of the input fixes (inputs4-6).

**Symptom.** `import-items` refused the attribute 2^53 + 1 after 4 MB of rows with floats.

**Cause.** Arrow parsed it as a float, the type of the earlier block.

**Fix.** A block with a float from 2^53 is parsed again, value by value.

**Cost.** One maximum per float column and block.

**Test.** tests/events/test_json_objects.py.
