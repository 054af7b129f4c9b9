# Attribute names were never freed

- **Found by:** a model-run review of the source.
- **Symptom:** A cluster has 32 attribute names. A failed import used some for good, and so did a column of nulls. After an import with
  titles and prices, removing their values freed nothing. A wrong spelling blocked the right one.
- **Cause:** A writer registered all names of a batch in etcd before its upload, and nothing removed a name.
- **Fix:** The transaction that commits a name's first value registers it, and is conditional on the revision of the names.
  A build marks all names as idle before its cut, and the next commit of a value removes the mark. It then releases the names that are
  still idle and had no value at the cut.
- **Rejected:** Releasing only if no attribute was committed since the cut never succeeds beside a stock feed. A key per name, rewritten
  by each commit, adds up to 32 writes to each transaction, and the limit still needs one key to compare.
- **Cost:** One comparison per commit. Each build repeats about one transaction per writer and name.
- **Format:** Version 2 of `/log/attribute-names` adds the marks. Version 1 is read as having none.
- **Test:** `tests/log/test_attributes.py`.
