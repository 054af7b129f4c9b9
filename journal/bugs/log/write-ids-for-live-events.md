# Live events ignored their write ID, and some IDs never expired

**Symptom.** A plain HTTP client's retry of events without timestamps counted twice, even with a write ID. Cancelling an ID whose deadline was in
the wrong unit left a key in etcd for centuries.

**Fix.** A live batch with an ID takes the server's own commit path, as backfill does, at most once per `log.commit_interval`. A cancellation stores
no key for a deadline that has expired or is over a day ahead, because a write with such a deadline is refused anyway, and deletes expired keys.

**Rejected.** Checking IDs in the relay: it commits each server's group whole, so one copy would make the server encode the group again.
Deriving the default timestamp from the ID: a deadline is up to an hour ahead, and a deletion would treat the event as future-dated.

**Cost.** One etcd key per batch. Clients that send timestamps, as the Python client does, pay nothing.

**Test.** tests/log/test_write_ids.py.
