"""Each user's impressions and dislikes. See journal/decisions/ranking/impressions-and-dislikes.md.

They name users and items by hashes, which no version changes. An item's fingerprint is the high half of its ID's hash.
Impressions are in one ring per server, which outlasts the versions. Dislikes are in one ring per version, which starts
with those that the build has read.
"""
