"""How far new accounts, and then established users, can promote an item beside genuine live traffic."""

import itertools
import random
from collections import Counter

import click
import numpy as np

from coengage import Recommender
from coengage.events.tables import read_event_table

ACCOUNT_NUMBERS = itertools.count()


def send_pairs(recommender, pairs, event_type="click"):
    recommender.send_events([{"user_id": user, "item_id": item, "event_type": event_type} for user, item in pairs])


def create_accounts(count):
    return [f"account-{next(ACCOUNT_NUMBERS)}" for _ in range(count)]


def find_rank(items, item_id):
    return items.index(item_id) + 1 if item_id in items else None


def print_exposure(recommender, users, item_id):
    share = np.mean([item_id in result.items for result in recommender.recommend_batch(users)])
    rank = find_rank(recommender.recommend("new-user").items, item_id)
    print(f"{item_id}: in {share:.1%} of known users' lists, and at rank {rank} for a new user")


@click.command(help=__doc__)
@click.argument("path", type=click.Path(exists=True))
@click.option("--rate", default=100, help="Genuine events per second, for 15 minutes before the promotions.")
def main(path, rate):
    events, generator = read_event_table(path), random.Random(0)
    pairs = list(zip(events["user_id"].to_pylist(), events["item_id"].to_pylist(), strict=True))
    now = events["timestamp"].to_numpy().max() / 1000 or 1_700_000_000
    recommender = Recommender.fit(events, clock=lambda: now)
    for _ in range(900):
        now += 1
        send_pairs(recommender, [(generator.choice(pairs)[0], item) for _, item in generator.sample(pairs, rate)])
    users = generator.sample(sorted({user for user, _ in pairs}), 1100)
    degrees = Counter(item for _, item in dict.fromkeys(pairs))

    for account_count, event_type in (2, "click"), (20, "click"), (20, "purchase"), (200, "click"):
        item_id, accounts = f"{account_count} new accounts, {event_type}", create_accounts(account_count)
        send_pairs(recommender, [(account, generator.choice(pairs)[1]) for account in accounts])
        send_pairs(recommender, [(account, item_id) for account in accounts], event_type)
        print_exposure(recommender, users[100:], item_id)
    send_pairs(recommender, [(user, "100 established users") for user in users[:100]])
    print_exposure(recommender, users[100:], "100 established users")

    ranks = []
    for item_id in sorted(degrees, key=lambda item: abs(degrees[item] - 300))[:5]:
        send_pairs(recommender, itertools.product(create_accounts(10), [item_id, f"beside {item_id}"]))
        results = recommender.get_similar_items(item_id), recommender.recommend(seed_items=[item_id], sources="u2i2i")
        ranks.append(tuple(find_rank(result.items, f"beside {item_id}") for result in results))
    print(f"10 new accounts beside items with 300 engagers: ranks in similar items and in U2I2I {ranks}")


if __name__ == "__main__":
    main()
