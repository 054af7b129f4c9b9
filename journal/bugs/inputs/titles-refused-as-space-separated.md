# A file of titles without a header was refused as space-separated

Found by an independent model-run test of the fix for inputs5-5 (inputs7-1).

**Symptom.** With `--columns`, `import` refused lines such as `Toy Story (1995),17`, `4;17;Toy Story (1995)` and `17 | Gas stove`, which 0.5.0 read correctly.

**Cause.** A space counted as a possible separator if each line had enough words, even if their number varied, or the other separator was a word or in an ignored cell.

**Fix.** Those cases no longer count. Most lines must have the same number of words, or start with a number.

**Cost.** If a space-separated file has text IDs and an unnamed column of free text with a comma, it is split at that comma, as in 0.5.0.
Its lines have the form of `Toy Story (1995),17`, and only that reading fits the given names.

**Test.** `test_titles_of_different_lengths_need_no_separator_option` in tests/events/test_ambiguous_syntax.py.
