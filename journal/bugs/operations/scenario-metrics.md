# serving-14: scenario metrics were counted by position

**Found by** an independent model-run test of the servers (serving-14).

**Symptom.** With two servers that listed their scenarios in different orders, 100 requests for `cart` counted as 48 for `cart` and 52 for `feed`.

**Cause.** A request carried its scenario's position in the receiving server's configuration, and the user's shard counted by that.

**Fix.** A request carries the CRC-32 of the name, and the ranking server looks up its own row. Counting on the receiving server would miss
forwarded reads, which return as finished JSON.

**Cost.** 2 bytes per request between servers, and a search among the scenarios. While a rolling restart adds a scenario, servers that lack it
don't count the requests that they rank for it.

**Test.** tests/retrieval/test_scenario_counts.py.
