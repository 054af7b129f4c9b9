# weakened-21: three mutations were detected only with the right timing

**Found by** an independent model-run audit of the tests at 304adf9. Each had been missed once. Their faults now force the state.

| Mutation | State | Violations of its check, in one run |
| --- | --- | --- |
| `late_stale_flag` | The controllers are paused just after a fresh graph is published. | 237 |
| `early_readiness` | The controllers are paused, so they can't evict the dead servers, and the fault waits for the server's port. | 176 |
| `short_window` | The run waits for a cut that the window limits. | 6 |

The first two runs also had 4 and 40 flags or failures outside faults. They ran on a busy machine without `max_stall_seconds`, and we did not look for the cause.
