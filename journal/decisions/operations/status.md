# A status that tells the truth

## Problem

0.4.0 listed the nodes that held an etcd lease, so a failed node vanished. With half of the servers paused, the page said
"healthy, 8 of 8 up". `problems` was also empty while a request process was paused, while a server couldn't load its
version, and while full disks refused 30 of 30 batches. Two servers with one name evicted each other over 800 times
in a build of 68 s, and the original stayed unregistered afterward.

## Nodes

| Question | Choice | Rejected |
| --- | --- | --- |
| Who remembers a failed node? | The node writes a second key without a lease, in its registration's transaction | The controller: it may be the failed node |
| What is a graceful leave? | `coengage node` deletes that key after a signal has stopped the role without an error | Deleting it when the registration task is cancelled: a crash in a sibling task cancels it too |
| How is a fault reported? | The node puts it into its key at the next renewal, so etcd is written only on a change | Probing every node on each status read. Remembering the last failed write, which says nothing in an idle cluster and outlives the fault. |
| When is a name a duplicate? | If its holder has another address and outlasts 1.5 lease periods | Refusing at once: a node that crashed and moved couldn't start. Always waiting for the lease: each restart after a crash would take 10 s longer. |

A server reports to the controller only once it has its name. With a duplicate started beside it, the build now takes 2 s, without an eviction.

Problems are pure functions of the cluster's state, and each names the operations that it stops. Without a storage
majority, `/v1/status` still answers 503, now with the consequences in plain words. A 200 from a server that is cut off would keep clients
from asking another.

By their leases alone, paused servers, a controller and storage nodes were listed as down after 8.3 to 10.1 s, and the problems were gone 1.2 s after they resumed.
Still not listed: another server's pool lag, a load that hangs without an error, and a stalled disk on a worker.

## Traffic on the page

Behind a round-robin proxy, the page subtracted one server's counters from another's, and showed up to 5M events/s in an idle cluster.

| Option | Result |
| --- | --- |
| Keep samples per server that happens to answer | Right behind round robin, but a direct URL shows one server |
| Counters in each server's etcd key | A write per server every 2.5 s, also when nobody looks |
| The answering server asks all others | Chosen: it costs nothing without an open page |

Four clients that each sent about 18 requests/s to another server now show as 70.5 requests/s.

A build's percentage covers only the stages after the tuning, and deadline control depends on that. So during the tuning
the page shows the stage and the elapsed time, and no percentage.
