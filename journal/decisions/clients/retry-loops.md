# A retry loop that ran once

**Problem.** After one failed download, a server answered 503 until the next version, and logged a single attempt.

**Cause.** The loop ended on `task.cancelling()`, because an error that coincides with a cancellation replaces the
`CancelledError`. But a `TaskGroup` cancels its own task when a child fails. Before Python 3.13 it undoes that only if the child
fails before the group's exit begins. If the child fails later, as a download does, the count stays at 1. A later `cancel()` of
that version was also skipped, because the caller tested the same count.

| Option | Result |
| --- | --- |
| Call `uncancel()` after a failed group | It can't tell the group's cancellation from another, and undoes one too many on 3.13. Not built. |
| A flag that the canceller sets | Fixes this loop only. An `asyncio.timeout` around a failed group still raises `CancelledError`. Not built. |
| Run each attempt in its own task (`run_isolated`) | Chosen. The loop's task never runs a group, so its cancellation is neither invented nor discarded. |

`map_concurrently` uses it too, which covers the prefetcher, the workers' file exchange and the clients. Of the other loops that
catch an error and repeat, the controller's term and the worker's connection could discard a shutdown request that coincided with
a failure, and now use it. So could the storage node's loop around etcd. The rest await no group.
