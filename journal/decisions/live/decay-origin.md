# The origin of time decay

Decay counted from a log's newest event. So if a user imports an old log and then sends one live event, all other events
fall to the floor, and the few new ones decide the popular list. Tuning didn't notice: a live event is its user's newest,
and is therefore held out. We found this by reading.

DeskDrop's training log, plus some of its rows again with the current time, ten years later. Recall@20 / recall@200 in
percent, with default settings:

| Late events | From the newest event | Outliers ignored | And trials use the build's origin (chosen) |
| --: | --- | --- | --- |
| 0 | 30.4 / 67.7 | 31.4 / 68.0 | 31.7 / 68.3 |
| 1 | 20.8 / 53.4 | 31.4 / 68.2 | 31.8 / 67.9 |
| 20 | 5.9 / 52.9 | 31.1 / 67.0 | 31.4 / 67.8 |
| 300 | 23.5 / 56.2 | 31.2 / 66.8 | 31.2 / 66.6 |
| 600 | 24.1 / 58.3 | | 30.9 / 64.6 |
| 1,000 | 22.9 / 57.6 | | 21.4 / 55.3 |
| 1,500 | 22.1 / 56.9 | 13.9 / 34.3 | 22.1 / 56.9 |

The origin is now the newest event whose preceding half-life holds at least a tenth of the median such count. At most 5%
of the events are skipped, so that a burst of equal timestamps can't turn decay off. A fixed quantile would be simpler,
but would flatten the newest half-lives of every log; we did not build it.

The second column failed at 1,500 events, because the late events were outliers without the held-out ones, but not with
them. From 1,000 late events on, tuning chooses no decay, which is right for test items that are all old.

The other four datasets are unchanged, and so are the three synthetic replays that we repeated (steady, viral item, trend).
DeskDrop's replay fell from 41.4 / 52.8 to 41.2 / 52.2.

Left: a controller reuses a tuned half-life until the log has grown by a tenth, or for a day. The origin can move in between.
