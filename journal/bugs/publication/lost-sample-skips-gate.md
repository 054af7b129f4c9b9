# After the workers lost their disks, the quality gate published a wrong graph

Found by an independent model-run test of the core under faults (core4-2).

**Symptom.** A graph with a `validation_recall` of 0 was held. With an emptied worker directory, the same events were published, and the
status listed no problem.

**Cause.** Only two workers had the served graph's list sample. Without it, the gate compares only sizes.

**Fix.** Every server downloads that sample in the background when it loads a version, and deletes it with that version's files. The
`quality` stage reads it from the servers if no worker has it.

**Cost.** Up to 850 kB of disk per version on each server. A failed download is repeated every 30 s.

**Test.** tests/controller/test_lost_list_sample.py.

**Rejected.** etcd must not hold the sample, which has unkeyed hashes of user IDs. Holding every graph without figures would delay correct
events for hours.
