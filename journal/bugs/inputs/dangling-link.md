# `import` skipped a dangling link silently

Found by an independent model-run test of the clients and connectors (connectors2-8).

**Symptom.** A directory or a pattern with a link to an absent file was imported without that file, with exit code 0.

**Cause.** Arrow's listings omit such a link.

**Fix.** It is an error, unless its name would be skipped anyway.

**Cost.** Local directories are listed twice.

**Test.** tests/events/test_misread_tables.py: `test_dangling_link_is_refused_unless_it_is_hidden`.
