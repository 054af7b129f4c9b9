# The swap by halves

**Problem.** With two resident versions, half of a server's graph memory is empty between publications, and memory sets the number of servers.
Release 0.5.1 could serve a larger version, but only after every replica had failed to load it, and it switched as soon as one replica per shard was ready.
At 150M nodes, 16 of 48 servers were ready at that switch, and a quarter of the requests failed.

## Design

A server knows from [its declaration](../memory/declared-memory.md) whether a version fits beside the current one. If not, it downloads the files, and reports
`needs_unload`. The controller adds it to `unloading_servers`, in the same kind of conditional transaction as every other change of the publication.
Leases and the commit are unchanged.

| Rule | Why |
| --- | --- |
| Half of each current shard's live replicas keep serving, rounded up | With 4 replicas, one failure leaves a server. |
| Rounded down once the new version has every shard | With 3 live replicas, the second one swaps while the first can take over. |
| Only servers that have the files are selected, and only when every shard gets one | Slow servers swap last, and no server waits out of service for another shard's download. |
| Switch at once if the current version lacks a shard, and the new one has all | The serving half has failed. |
| Reject the version if it fails on all selected servers of a shard | It must not take the other half out of service. They reload the current version. |
| Take a shard's last server only if no other can come, or after 15 minutes | Publication must not stop, but a restarting replica is worth the wait. |
| In both modes, switch 15 s after half of each shard's replicas are ready | One slow server held a publication for 136 s, of which half of the servers needed 68. |

`serving.resident_versions` only sets the size for which versions are built. The swap itself has no mode, so it also covers a smaller server that
has just joined, and a version of release 0.5.1.
