# Holding back a bad graph

**Problem.** Release 0.4.0 published a graph whose lists were 100% invalid, and reported no problem. A gate must catch that, but pass a
news site, whose items change within hours.

## What to compare

A uniform sample of users mostly has users who did nothing since the last build, so the sample takes the most recently active. The new
graph has seen every event, so its recall can't be measured without a second build. The served graph's recall of the new events can:
it says whether the new events resemble the old ones. One build task computes the figures, and no server loads a held graph.

## Measurements

`python -m journal.experiments.quality_gate LOG EVENT_COUNT` builds a log's first events, untuned, and then adds the next hours or a
fault. Each cell is one run: overlap / recall (returning users). Faults last 1 hour on Globo, and 3 hours elsewhere.

| New events | Globo news, 330k | KuaiRand, 400k | REES46, 400k | Groceries, 400k | DeskDrop, 60k |
| --- | --- | --- | --- | --- | --- |
| 1 hour | 0.98 / 0.68 (539) | 0.99 / 0.21 (299) | 0.96 / 0.57 (7) | 0.91 / 0.19 (32) | 1.00 / 0.33 (6) |
| 3 hours | 0.93 / 0.64 (639) | 0.99 / 0.18 (593) | 0.95 / 0.67 (12) | 0.89 / 0.08 (123) | 0.97 / 0.16 (38) |
| 24 hours | 0.28 / 0.30 (832) | 0.99 / 0.13 (1,409) | 0.94 / 0.70 (23) | 0.89 / 0.08 (335) | 0.95 / 0.10 (149) |
| 100,000 random items with a prefix | 0.39 / 0 | 0.10 / 0 | 0.34 / 0 | 0.14 / 0 | 0.04 / 0 |
| The same, from new users | 0 / none | 0 / none | 0 / none | 0 / none | 0 / none |
| 100,000 random valid items | 0.55 / 0.010 | 0.88 / 0.005 | 0.51 / 0 | 0.71 / 0.001 | 0.92 / 0.021 |
| A prefix on the real items | 0.11 / 0 (541) | 0.76 / 0 (593) | 0.91 / 0 (36) | 0.42 / 0 (125) | 0.92 / 0 (42) |
| The same, in the last fifth | 0.17 / 0.64 | 0.96 / 0.13 | 0.95 / 0.44 | 0.82 / 0.07 | 0.96 / 0.13 |
| A prefix on the real users | 0.98 / none | 0.99 / none | 0.94 / none | 0.90 / none | 0.98 / none |

From five starts in Globo (150k to 520k events), the lowest values were 0.94 / 0.52 after an hour, 0.78 / 0.43 after 3 hours, and
0.20 / 0.15 after a day. Without a fault, users and items grew at most 1% more than events. With the random prefixed items,
they grew over 50% more, except on DeskDrop.

## Decisions

- Overlap was expected to be the main signal, and is the weaker one: the neighbors of a wrong item are its users' valid items.
- Healthy recall ranges from 0.08 to 0.71, so the limit is relative to the last published value. A fifth passes even a day of news, barely.
- The default overlap of 50% was wrong for large catalogs. With 103M items, the sample's 100,000 entries cover little, and a healthy second
  graph was held at 7.4%. The served sample's leave-one-out overlap estimates a healthy graph's at any size, so the default is at most that.
- A day of news and a fault overlap equally, but a hold lasts under 3 hours.
- The share of the users' newest items that the served sample knows was 0 for every item prefix that lasted a whole interval. It
  was also 0.09 after a day of news, and says little about random valid items, so it was left out. It could cover the sites
  with few returning users.
- Ten expected hits keep chance from holding a graph, and leave small sites such as REES46 without the recall check.
- A retraction discards a held graph. At first the hold stayed until the next build ended, so its expiry or `coengage publish` cancelled
  that build, and all 111 sampled responses then had retracted items. The deadline still holds: a hold leaves 30% of it, and a reread takes 20%.
