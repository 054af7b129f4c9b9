# serving-4, journal-22: a server never returned the memory of its replays

**Found by** an independent model-run test of the servers (serving-4), after a review of this journal had noted the unexplained growth in [the soak](../../measurements/cluster/soak.md) (journal-22).

**Symptom.** After replays of 3M events, the main process kept 862 to 968 MiB, where it had started with 180.

**Cause.** glibc and Arrow's allocator retained each thread's freed buffers, and the replay ran in up to 32 threads.

**Fix.** The main process uses the system allocator for Arrow, with two arenas, maps each buffer from 1 MiB separately, and trims the heap every 5 s.
In one run of the script, it went from 188 MiB to 416 with 3M activities in the pool window, and back to 255.

**Cost.** Page faults for each large buffer. The effect on ingest and replay speed was not measured. The storage nodes' growth in that soak, from 681 to 726 MB, was not examined.

**Test.** tests/server/test_allocator_settings.py, which fails without the settings.
