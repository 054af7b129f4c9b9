"""Live events that keep 92% of the users in the active pool, and replace a fifteenth of the pool every minute."""

import numpy as np
import pyarrow as pa

POOL_SECONDS = 900
REGULAR_USER_SHARE = 0.015  # These users are always active. Each of the others has one session per cycle.
SESSION_EVENT_SHARE = 0.5
SESSION_SECONDS = 15
CYCLE_SECONDS = 950  # Exceeds POOL_SECONDS + SESSION_SECONDS, so that a user leaves the pool between sessions.
SAMPLE_MODULUS = 2003


def generate_events(population, event_count, time_ms, seed):
    """The users in session depend only on `time_ms`, so all clients and consecutive runs agree on them."""
    events = population.generate_live_events(event_count, time_ms, 1, seed)
    generator, users = np.random.default_rng(seed), events["user_id"].to_numpy()
    # A user's main interest is the remainder, so only the quotient may change.
    ranks, topics = np.divmod(users, population.topic_count)
    phases = (time_ms / 1000 - generator.uniform(0, SESSION_SECONDS, event_count)) / CYCLE_SECONDS % 1
    session_ranks = np.interp(phases, [0, 1], [REGULAR_USER_SHARE, 1]) * population.user_count / population.topic_count
    is_session = generator.random(event_count) < SESSION_EVENT_SHARE
    ranks = np.where(is_session, session_ranks, ranks * REGULAR_USER_SHARE).astype(np.int64)
    users = np.where(
        users >= population.user_count - population.topic_count, users, ranks * population.topic_count + topics
    )
    return events.set_column(0, "user_id", pa.array(users))  # The bots and the new users are unchanged.


def sample_event_users(events):
    users = events["user_id"].to_numpy()
    return np.unique(users[users % SAMPLE_MODULUS == SAMPLE_MODULUS - 1]).tolist()


def estimate_pool(batches, start_second, end_second):
    """Return the pool's size at `end_second`, and its entries since `start_second`, from acknowledged batches."""
    rows = [(user, batch["second"]) for batch in batches if "offset" in batch for user in batch["sampled_users"]]
    latest_seconds, entry_count = {}, 0
    for user, second in sorted(row for row in rows if row[1] < end_second):
        entry_count += second >= start_second and second - latest_seconds.get(user, -np.inf) > POOL_SECONDS
        latest_seconds[user] = second
    user_count = sum(end_second - second <= POOL_SECONDS for second in latest_seconds.values())
    return {"pool_users": user_count * SAMPLE_MODULUS, "pool_entries": entry_count * SAMPLE_MODULUS}
