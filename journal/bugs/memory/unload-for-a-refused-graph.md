# A replica unloaded its graph for one that it then refused

Found by an independent model-run test of the fix for [removal7-2](../live/deletion-exceeds-the-memory-margin.md) (inputs8-3).

**Symptom.** With 6 million items and 195 MiB available, one of two replicas unloaded its graph, refused the next one, and failed `/readyz` for 47 s.
The build failed.

**Cause.** That fix raised the margin of a load to 233 MiB. The estimates for an unload and for a replay still assumed 128 MiB.

**Fix.** Both use the margin of the current version.

**Cost.** None. Such a build still fails, and a graph with many more items than the current one can still be refused after an unload.

**Test.** `test_server_offers_an_unload_only_if_the_next_image_would_fit` in tests/controller/test_replica_replacement.py, and
`test_loading_margin_predicts_a_refusal` in tests/server/test_live_memory.py.
