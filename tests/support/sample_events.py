"""A small event log with a known answer: each group of users engages only with its own items."""

import random

GROUP_COUNT, USERS_PER_GROUP, ITEMS_PER_GROUP, ITEMS_PER_USER = 10, 40, 40, 8


def generate_group_events():
    """User `user-G-N` engages with items `sku-G-M`."""
    generator = random.Random(0)
    return [
        {"user_id": f"user-{group}-{user}", "item_id": f"sku-{group}-{item}"}
        for group in range(GROUP_COUNT)
        for user in range(USERS_PER_GROUP)
        for item in generator.sample(range(ITEMS_PER_GROUP), ITEMS_PER_USER)
    ]
