# One-item baskets were saved as literal IDs

Found by an independent model-run test of the input files (files-15).

**Symptom.** The items `[11]` and `[11, 12]`.

**Cause.** `[11]` was guessed to be a name, and the first chunk's guess held for all later ones.

**Fix.** A column of only bracketed cells holds lists, unless they are GUIDs. `[11]` among plain IDs is refused, and so is
any later cell that contradicts an inferred format, of lists or of floats.

**Cost.** A column of only names in brackets needs `--id-format text`.

**Test.** tests/events/test_exact_events.py: `test_item_cells_give_their_ids` and
`test_contradiction_in_a_later_chunk_cannot_be_skipped`.
