# A starting server accepted writes before it could read them

**Found by.** An independent model-run test of recorded request histories (history-10).

**Symptom.** In 6 of 6 restarts, an unhide followed a hide that another server had acknowledged 1 s later.

**Cause.** The main process listened 1 to 2 s before a request process accepted, and the write was dated when it was read.

**Fix.** The main process only binds its ports. The first request process that can serve calls `listen`. storage-5 fixes the date.

**Cost.** None. Clients fail over at once instead of waiting.

**Test.** tests/server/test_starting_listener.py.

**Other attempts.** Clearing `SO_REUSEADDR` after `bind` did not reserve the port: a second socket could still bind it. The first
`bind` now omits the option.
