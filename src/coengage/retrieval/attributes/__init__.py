"""Item attributes in the live state, and the request options that read them. See journal/filters.md."""
