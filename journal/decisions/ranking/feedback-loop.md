# Tuning on our own traffic

**Problem.** A log records what was shown. We simulated an endless feed of 3,000 users with fixed interests and 6,000
items, with 12 hourly builds, where each page is the top 10 without earlier impressions. The log starts with three days of
events that no recommender caused. Untuned cosine item-kNN earns an engagement rate of 18.6%, and shows 62% of the catalog in
the last hour. Tuning on a replay was the best policy in hour 1, and the worst overall.

| Policy, seed 0 | Engagement, % | Hour 1 | Hour 12 | Catalog shown, % |
| --- | --: | --: | --: | --: |
| Item-kNN | 18.6 | 24.9 | 14.1 | 62 |
| Tuned again as the log grows | 13.2 | 25.4 | 8.0 | 25 |
| The same with all seeds weighted equally | 15.6 | 25.3 | 8.6 | 13 |
| Untuned | 15.1 | 17.8 | 11.8 | 63 |
| Tuned once, without a network | 13.5 | 21.0 | 9.2 | 35 |
| Tuned once (two runs) | 17.0, 17.3 | 25.1 | 10.5, 11.6 | 45, 49 |
| Tuned before the feedback starts, `popularity_exponent` from 0.3 | 17.5 | 25.1 | 12.5 | 45 |
| The same with the lowest trending weight | 17.6 | 25.1 | 11.1 | 39 |
| The same with the search starting at 256 seeds | 18.2 | 25.1 | 14.0 | 53 |
| The same with the search starting at an exponent of 0.4 | 18.5 | 25.1 | 13.9 | 61 |
| At 0.5 | 17.7 | 25.1 | 11.9 | 51 |

Each tuning imitated the previous ranking and exaggerated it. Shown items are excluded, so only the newest seeds' neighbors
and the newest trends get engagements, and the tuner concludes that only those matter. By hour 9 the item queues' weight had
grown from 0.05 to 1.

## The rule

No objective on such a log can be trusted without impressions, so tuning ends where the feedback starts. We tried two signals:

- **Concentration on few items** fails. The effective catalog fell only from 1,800 to 1,000 items and recovered, while
  on rees46 it falls from 2,500 to 500.
- **Repeated transitions** work. The share of consecutive item pairs that recur within a window jumped from 0.2% to 2.8%.
  On five real logs it never rose by more than a factor of 2 between adjacent windows.

With that rule and an exponent of at least 0.4, engagement is 18.2, 18.1 and 19.0% on seeds 0 to 2, or 98, 97 and 99% of
item-kNN's, and 52 to 55% of the catalog is shown. We then protected new items from the network ([learned-fusion.md](learned-fusion.md)).
From three users on, that gave 96, 95 and 94%, with 49 to 56% of the catalog. From eight users, which is served, it gave 97, 94 and
99%, with 56 to 64%. Small changes move one seed's result by several percent.

With the [faster training](tuning-speed.md#the-replay), seeds 0 to 3 gave 98, 97, 95 and 97%, with 49 to 52% of the catalog. A later run, after other
changes of the engine, gave 98, 93 and 95% on seeds 0 to 2, with 56, 45 and 47%.

**Limits.** One synthetic population supports all this. The rule needs earlier traffic in the log, and misses a gradual
rollout. A lasting legitimate jump freezes tuning on the older events. An event field that marks engagements with our own
responses would replace it.
