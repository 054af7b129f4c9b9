"""A reference model of a cluster's events, attributes, hides and deletions, and its comparison with every server."""

import contextlib
import random
import time
import uuid
from collections import Counter, defaultdict

import httpx

from coengage import Client
from tests.faults.dataset import compute_checksum
from tests.support.cluster import LocalCluster
from tests.support.waiting import wait_until

CONFIG = {"ranking": {"tune": False}, "serving": {"processes": 1}, "build": {}}
CATEGORIES = ["a", "b", "007", "7", "Zoë", "a:b"]


def create_cluster(directory, port, config=CONFIG, **options):
    cluster = LocalCluster(directory, config, **options)
    cluster._ports = contextlib.nullcontext(port)
    return cluster


def generate_id(generator, number):
    """IDs of different shapes that a binary form could confuse."""
    identifier = uuid.UUID(int=number * 0x9E3779B97F4A7C15F39CC0605CEDC835 % (1 << 128))
    shapes = [str(number), f"0{number}", f"00{number}", f"-{number}", f"{number}.0", f"{number}e", f"{number} "]
    shapes += [
        str(identifier),
        str(identifier).upper(),
        identifier.hex,
        str((1 << 64) - number),
        str((1 << 64) + number),
    ]
    shapes += [f'zoë"{number}\\', f"日本{number}", str(number).ljust(256, "x"), f"{number}\t/&=%20"]
    return generator.choice(shapes)


class Model:
    def __init__(self, seed):
        self.random = random.Random(seed)
        self.users = sorted({generate_id(self.random, index // 4) for index in range(1600)})
        self.items = sorted({generate_id(self.random, index // 4) for index in range(9000)})
        self.random.shuffle(self.items)
        self.events, self.attributes = defaultdict(list), defaultdict(dict)
        self.hidden, self.deleted, self.timestamp = set(), set(), int(1000 * time.time()) - 10**9
        self.counts, self.violations = Counter(), []

    def send_events(self, client, item_counts, **options):
        events = []
        for user, item_count in item_counts.items():
            for _ in range(item_count * (user not in self.deleted)):
                self.timestamp += self.random.choice([1, 2000])
                item = self.items[int(len(self.items) * self.random.random() ** 3)]
                events.append({"user_id": user, "item_id": item, "event_type": "click", "timestamp": self.timestamp})
                self.events[user].append(events[-1])
        client.send_events(events, **options)

    def send_history(self, client):
        counts = {user: self.random.choice([1, 5, 31, 33, 70]) for user in self.users}
        self.send_events(client, counts | dict.fromkeys(self.users[:3], 3000), backfill=True)

    def send_changes(self, client):
        self.send_events(client, dict.fromkeys(self.random.sample(self.users, 60), 3))
        rows = []
        for item in dict.fromkeys(self.random.sample(self.items[:300], 150) + self.random.sample(self.items, 1500)):
            values = {"category": self.random.sample(CATEGORIES, self.random.choice([0, 1, 1, 1]))}
            values["tags"] = [f"t{tag}" for tag in self.random.sample(range(40), self.random.randrange(6))]
            values["seller"] = [str(self.random.randrange(400))]
            values = dict(self.random.sample(sorted(values.items()), self.random.randint(1, 3)))
            self.attributes[item] |= values
            rows.append({"item_id": item, **values})
        client.upsert_items(rows)
        client.unhide_items(unhidden := self.random.sample(sorted(self.hidden) or ["none"], len(self.hidden) // 2 or 1))
        client.hide_items(hidden := self.random.sample(self.items[:500], 30))
        self.hidden = self.hidden - set(unhidden) | set(hidden)
        client.delete_users(deleted := [self.users.pop(2), *self.random.sample(self.users[3:], 20)])
        self.deleted.update(deleted)
        for user in deleted:
            self.events.pop(user, None)
        time.sleep(1.1)

    def record_outcome(self, name, is_valid, *details):
        self.counts[name] += 1
        if not is_valid:
            self.violations.append(name)
            if self.violations.count(name) <= 2:
                print("VIOLATION", name, str(details)[:600], flush=True)

    def check_totals(self, client):
        events, status = [event for events in self.events.values() for event in events], client.get_status()
        totals = status["event_count"], int(status["event_checksum"], 16)
        self.record_outcome("totals", totals == (len(events), compute_checksum(events)), totals, len(events))

    def check_responses(self, endpoints, label):
        engaged = {event["item_id"] for events in self.events.values() for event in events}
        visible = (engaged | self.attributes.keys()) - self.hidden
        with httpx.Client(trust_env=False, timeout=30) as http:

            def read_items(path, **body):
                response = http.post(self.random.choice(endpoints) + path, json=body | {"count": 1000})
                self.record_outcome("status", response.status_code == 200, label, response.text)
                result = response.json()
                self.record_outcome("not degraded", not result.get("pool_degraded"), label, body)
                items = result.get("items", [])
                self.record_outcome("visible", visible.issuperset(items), label, body, set(items) - visible)
                self.record_outcome("distinct", len(set(items)) == len(items), label, body)
                return items

            for user in self.users[:2] + self.random.sample(self.users, 150):
                seen = {event["item_id"] for event in self.events.get(user, [])}
                items = read_items("/v1/recommendations", user_id=user)
                self.record_outcome("unseen", len(items) == 1000 and seen.isdisjoint(items), label, user, len(items))
                name, value = self.random.choice(
                    [
                        ("category", self.random.choice(CATEGORIES)),
                        ("tags", f"t{self.random.randrange(40)}"),
                        ("seller", str(self.random.randrange(400))),
                    ]
                )
                matching = {item for item, values in self.attributes.items() if value in values.get(name, [])}
                items = set(read_items("/v1/recommendations", user_id=user, filter={name: [value]}))
                self.record_outcome("filter", items <= matching, label, name, value, items - matching)
                missing = (matching & engaged) - self.hidden - seen - items
                self.record_outcome("filter is complete", not missing, label, name, value, len(items), missing)
                items = read_items("/v1/recommendations", user_id=user, exclude_filter={name: [value]})
                self.record_outcome("exclude_filter", matching.isdisjoint(items), label, name, value)
                read_items("/v1/similar-items", item_id=self.random.choice(self.items))
                url = self.random.choice(endpoints)
                users = http.get(f"{url}/v1/similar-users", params={"user_id": user}).json()["users"]
                self.record_outcome("similar users", self.events.keys() >= set(users), label, user)
                seeds = http.post(f"{url}/v1/explain", json={"user_id": user}).json()["seeds"]
                self.record_outcome("seeds", seen >= set(seeds) and (seeds or seen <= self.hidden), label, user, seeds)
            for user in self.deleted:
                self.record_outcome("deleted", not read_items("/v1/recommendations", user_id=user, sources="u2i2i"))
        print(label, "violations:", dict(Counter(self.violations)), "cases:", self.counts.total(), flush=True)


def wait_for_servers(cluster):
    def are_ready():
        with contextlib.suppress(httpx.TransportError):
            return all(httpx.get(f"{url}/readyz", trust_env=False).is_success for url in cluster.endpoints)

    wait_until(are_ready, "all servers", 600)
    time.sleep(3)


def create_client(cluster):
    return Client(cluster.endpoints, timeout=900)
