"""Sessions that keep about 93% of the users in the active pool, and replace a fifteenth of the pool every minute.

Each user has one session per cycle, which starts in the second that is the user's number modulo COHORT_COUNT. So the
users in session depend only on the time, and all clients and consecutive runs agree on them.
"""

import numpy as np

from coengage.evaluation.synthetic import Population

POOL_SECONDS = 900
SESSION_SECONDS = 45
COHORT_COUNT = 953  # A prime, so that a cohort has users of all interests.
CYCLE_SECONDS = COHORT_COUNT - 1  # Exceeds POOL_SECONDS + SESSION_SECONDS: a user leaves the pool between sessions.
IDLE_COHORT = CYCLE_SECONDS  # Its users have no sessions, so remote_reference_check.py knows all their events.
FIRST_REQUEST_SHARE = 0.13
UNIFORM_EVENT_SHARE = 0.15  # Without these events, 28% of the sessions would have none.
SAMPLE_MODULUS = 2003


def move_to_cohorts(users, cohorts):
    """Return nearby users in `cohorts`. They have about the same activity as `users`."""
    return users - users % COHORT_COUNT + cohorts


class SessionPopulation(Population):
    """A population whose live events and requests come from the users in session."""

    def draw_active_users(self, generator, times_ms):
        is_uniform = generator.random(len(times_ms)) < UNIFORM_EVENT_SHARE
        return self._draw_session_users(generator, times_ms, is_uniform, is_first=False)

    def draw_requesting_users(self, generator, times_ms):
        """A session's first request precedes its events. Further ones are in proportion to the user's activity."""
        is_first = generator.random(len(times_ms)) < FIRST_REQUEST_SHARE
        return self._draw_session_users(generator, times_ms, is_first, is_first)

    def _draw_session_users(self, generator, times_ms, is_uniform, is_first):
        uniform_users = generator.integers(self.user_count, size=len(times_ms))
        users = np.where(is_uniform, uniform_users, super().draw_active_users(generator, times_ms))
        session_ages = np.where(is_first, 0, generator.integers(1, SESSION_SECONDS, size=len(times_ms)))
        return move_to_cohorts(users, (times_ms // 1000 - session_ages) % CYCLE_SECONDS)


def generate_events(population, event_count, time_ms, seed):
    return SessionPopulation(**vars(population)).generate_live_events(event_count, time_ms, 1, seed)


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
