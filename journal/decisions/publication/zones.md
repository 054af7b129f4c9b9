# Zones

**Problem.** Release 0.5.1 assigned servers to shards by name. With 3 shards and 6 servers listed as zones a, b, c, a, b, c, every shard's replicas shared one zone,
and losing it failed a third of the reads for 25 s.

**Choice.** One function, `count_colocated`, ranks a location by the copies that share its zone, and then its host. Without `node.zone`, a host is its own zone.
