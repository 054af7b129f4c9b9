# Whose clock decides that an event is old

**Problem.** A server that started with its clock 10 h ahead skipped the recent log in its replay, and reported nothing
(52 violations, [promise-check.md](../../measurements/cluster/promise-check.md)). Reading the code showed the same dependence in four more places:

| Wrong clock | Effect |
| --- | --- |
| A writer, behind since its start | Its events look expired to a server that restarts. |
| A controller, ahead | The history window and retention drop recent events. Retention deletes them for good. |
| A new leader, ahead | It records a great age for the current graph, and all servers flag it. |
| A server, behind and with an empty disk | It underestimates the graph's age by the time since the controller's last record. |

## Options

Only the last was built. The others were rejected on paper.

| Option | Why not |
| --- | --- |
| Flag the pool if the server's clock disagrees with the controller's ages | It reports the fault, but serves nobody. It fixes one of the five cases. |
| Count back from the newest acknowledgement time | One writer that is ahead expires everything, and an idle log never expires. |
| A logical clock in etcd that advances by monotonic time | It loses each outage. Builds use `min(timestamp, acknowledgement time)`, which would then flatten all newer timestamps. |
| The median of the storage nodes' clocks | Chosen. We already trust that majority, and no stored format changes. |

## Details of `cluster/clock.py`

- With one of three nodes down and one wrong, there is no median. The clock returns both middle values, and each use takes
  the safe one: the later for stamps and ages, the earlier for cuts and expiry.
- A storage node also reports how far its clock has stepped forward in the last two minutes, and expiry ignores that step.
  So a step of all clocks, as on one machine, doesn't expire the last minute.
- A process keeps offsets to its monotonic clock, and refreshes them after 5 s. The first version made a commit wait for
  that round trip. At 10 commits a second that is 2% of them, which would set p99, so a busy process now refreshes in the
  background.
- The pool still runs on the server's own steady clock. A replay shifts acknowledgement times by the difference.
- New nodes need the storage nodes' `/v1/clock`, so storage nodes are upgraded first, as docs/operations.md requires.

## One local clock

A server had two steady clocks. Replayed events were dated by one anchored to `CLOCK_MONOTONIC`, and expired by one anchored to
`CLOCK_BOOTTIME`. After an emulated suspend of 1,200 s, a version switch dropped an event of age 5 s, without a flag (2 of 2 runs).
`core/clock.py` now has the only one, and the tailer gets the node's instance.

The same cause was in three more places, found by reading: the pool's lag, the deadline of a write and the offsets above were
all measured with `time.monotonic`, which stands still in a suspend. A resumed server would have served hidden items without a
flag until its next poll, and stamped events in the past for up to 15 s. They use `read_clock` now. `time.monotonic` remains for
scheduling and latency figures.

Left: after the majority's clocks are set back, earlier events look new to each replay until the clocks catch up.
