# One wrong storage clock dated writes while another node was down

**Found by.** An independent model-run test of recorded request histories (history-7).

**Symptom.** Events had acknowledgement times an hour ahead, so a retraction by time missed all 100. With a slow clock, retries
restored deleted users.

**Cause.** With two answers, the bounds spanned both clocks, and a commit stored the upper bound or the server's own time. With
three answers of five, two wrong clocks were the median.

**Fix.** A time is stored only if the absent nodes can't move the median by over 1 s. Otherwise the process keeps the clock that
continues its last agreement. Storage nodes synchronize all the time and report their last agreement, for processes that start
during a tie. Without any, writes get a 503 that names the clocks.

**Cost.** Each storage node reads all clocks every 5 s. A cluster whose remaining clocks never agreed accepts no write until a
further node answers.

**Test.** tests/cluster/test_clock_ties.py.
