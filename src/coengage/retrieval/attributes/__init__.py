"""Item attributes on a server, and the request options that read them.

The version's files (index/attributes) have the values at its log cut, and the live state has the later changes.
One writer changes the live state, and readers take no locks. See journal/decisions/ranking/filters.md.
"""
