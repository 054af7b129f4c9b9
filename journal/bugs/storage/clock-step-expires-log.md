# A step of the clocks made retention delete the log

**Found by.** An independent model-run test of damaged disks (damage-5), from a limit in this journal (journal-16).

**Symptom.** Two storage nodes restarted with clocks 40 days ahead, and 0 of 100 events remained.

**Cause.** A storage node remembered a step only for two minutes, and not across a restart.

**Fix.** etcd stores the cluster time with the leader's boot ID and monotonic clock. Any advance beyond the monotonic
one is a gap, which doesn't count toward an event's age. A step back cuts the gaps, so a short excursion delays nothing.

**Cost.** Time without a leader delays retention if the next leader has another boot ID. Steps of up to 1 s are trusted,
and so is the clock when retention is first used. `/log/clock-gaps` is a new format, version 1, written every 30 s.

**Test.** tests/archive/test_retention_timing.py, with seeded sequences of steps and reboots.

**Alternatives and limits.** Two designs were rejected on paper. Limiting the expiry time's rate either never catches up
after an outage, or deletes early under a lasting step. Marks of uptime by offset know nothing about upgraded or
restored logs.
