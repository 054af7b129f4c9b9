# Contradictions between the promises and the manual

**Found by.** A model-run comparison of the brief, the promises and the manual of 0.5.0 (Y1 to Y18).

| ID | Contradiction | Settled by |
| --- | --- | --- |
| Y1 | The brief puts every event in a graph | Every event is read. Weights and bot limits are settings that decide which form edges, and the brief itself caps the edges per node. The event budget stays a known limit. |
| Y2 | Tables had no version or flags | The fix of known-3 |
| Y3 | A retry could restore a deleted user | The fixes of known-2. `--include-deleted` is an admin's explicit request for an earlier version. |
| Y4 | Erasure missed some files | The fixes of storage-2, storage-4, storage-8 and journal-19. Files that may be another cluster's only copy are reported instead. |
| Y5 | Deleted users could stay without a flag | The fix of history-9. A server without another shard's updates can't know that shard's removals, and sets the flag. |
| Y6 | A recovering storage node may vote before it has copied | Not changed: see below |
| Y7 | A low `min_version` can get a lower version | Not changed: the promise itself has a server without a lease answer such requests. Plain clients and the Python clients never go backward. |
| Y8 | A log without an archive becomes full | Not changed: ingest then refuses, so no acknowledged event is affected. The status forecasts it. |
| Y9 | p99 and degradation after a peak | The fixes of serving-1 and answers-1. The p99 stays a known miss. |
| Y10 | `value` was missing from pages | api.md and deletion.md |
| Y11 | Short responses | api.md names the scan limit |
| Y12 | Retracted events after a forced rollback | guarantees.md names it |
| Y13 | A failed backup leaves the previous or the new one | Both hold: the new one has everything of the previous one that the log still has |
| Y14 | Sources that don't exist | Removed from the manual |
| Y15 | Helm's upgrade | [Its own fix](helm-upgrade-mixes-releases.md) |
| Y16 | One storage node | The fix of X18. All pages allow 1, 3 or 5. |
| Y17 | Limits that only one page had | batch.md, history.md and configuration.md |
| Y18 | nginx omitted a route | The fix of clients-14 |

**Y6.** An empty etcd member gets the log only from a leader, and the list of segments to copy is in that log. If no leader
can be elected without its vote, the alternative is an outage until `coengage recover`, which is the bug journal-17. So it
votes only if every election also needs the newest log, and its copies count toward no acknowledgement until it has caught up.
`test_fault_schedules_lose_no_write_and_end_with_all_members` and `test_node_that_cannot_copy_a_segment_neither_votes_nor_counts` check that.
