# nginx failed most requests while two servers were down

Found by an independent model-run test of the write path and the clients (writes1-1). The fix of clients-2 caused it.

**Symptom.** With one replica of each shard killed, 641 of 800 requests got 502. With the example of 0.5.0, 1 did.

**Cause.** With `max_fails=0`, a dead server stays in the group, and `least_conn` prefers it. Two of them took both tries.

**Fix.** `proxy_next_upstream_tries 4`. The same case then failed 0 of 800 requests.

**Cost.** A read that every server refuses is sent to four servers instead of two, also during an overload.

**Test.** tests/server/test_load_balancers.py: `test_two_unreachable_servers_fail_no_request_behind_nginx`.
