"""Item attributes in the live state, and the request options that read them.

See journal/decisions/ranking/filters.md.
"""
