"""Followers: clusters that copy another cluster's log, and their promotion.

- A copy is an ordinary commit with a new offset. Its rows keep their times, and events their offset on the primary.
- Each commit advances the FollowState and requires that it is unchanged, so every record is copied once.
- A deletion is committed before the events that it spares, and the events that it removes are never stored after it.
- A follower accepts writes only after the primary has stored that it accepts none, unless an operator forces it.

See journal/decisions/operations/followers.md.
"""
