# memory3-1: hidden IDs could take all of a server's memory

**Found by** a model-run review of [limits1-2](replaced-attribute-values.md).

**Symptom.** A server limited to 700 MiB was killed after 700,000 hides of unknown 256-byte IDs.

**Cause.** Each hide of an unknown ID added that ID, whatever the check of the memory said. A replay also read all hides as one table, before any check.

**Fix.** In a shortage, hides may take an estimated 16 MiB. Then the version adds no further item ID, and sets the flag with that cause. An item without a key is
never served, so every hide still applies. The server requests a replay once the memory suffices. A replay reads the hides by ranges of slots.

**Cost.** Such a version lacks all later new items. If the IDs leave no memory for a second version, the server needs more memory, or unhides and a restart.
A replay of many hides reads a wide block once for each of its ranges.

**Tests.** tests/server/test_hidden_id_memory.py, and `test_hides_are_read_in_parts_with_each_items_last_record`. Both fail without the fix.
With it, a server of 700 MiB survived 1.8M such hides, set the flag, and applied a later hide.
