# Recall after the fixes of responses

The fixes of answers-6, answers-7, answers-16, serving-6 and serving-7 change rankings. This is recall@20 / recall@200 in percent from
`python -m benchmarks.replay logs`, one run each, with nothing adjusted. Commit 2d41f35 also has this release's fixes of builds.

| Log | 304adf9 | 2d41f35 | New users at 304adf9 | New users at 2d41f35 |
| --- | --- | --- | --- | --- |
| Globo | 69.47 / 90.29 | 69.49 / 90.33 | 72.25 / 85.80 | 72.25 / 85.70 |
| DeskDrop | 82.28 / 88.26 | 82.33 / 88.24 | 63.95 / 77.91 | 63.95 / 79.07 |
| KuaiRand | 18.91 / 58.91 | 18.34 / 58.98 | 17.67 / 45.98 | 10.44 / 44.98 |
| REES46 | 51.89 / 74.96 | 51.87 / 74.96 | 9.75 / 27.55 | 9.80 / 27.40 |
| Groceries | 2.90 / 11.85 | 2.85 / 11.77 | 2.04 / 14.29 | 4.08 / 14.29 |

Only KuaiRand loses clearly, at 20. It is the only log whose tuning sets a `head_limit` (0.23), which now also binds the first 20 results
([answers-16](../../bugs/ranking/head-limit-small-counts.md)). That is the cause: with `head_limit = 1`, one run at 48dfad8 gave 18.86 / 58.73, and
17.67 / 45.78 for new users. Tuning weighs a limit's cost only on users with a history.

The fixed splits agree with that. Against the manual's figures for 0.5.0, recall@20 falls from 18.75 to 17.76 on Gowalla (`head_limit` 0.18)
and from 15.45 to 15.41 on Tmall (0.055), with the same recall@200. DeskDrop rises from 30.94 / 67.3 to 31.13 / 67.5, and TikTok and MovieLens are unchanged.

## After tuning's limit became soft again

Tuning now sets `soft_head_limit`, a share of 200 as in 0.5.0. This is one more run, with the changes of 62a1993, which also
[rounds the trending counts differently](../../bugs/ranking/tied-new-items.md). KuaiRand gave the same figures with those of f82bcdf.

| Log | 304adf9 | Now | New users at 304adf9 | New users now |
| --- | --- | --- | --- | --- |
| Globo | 69.47 / 90.29 | 69.56 / 90.33 | 72.25 / 85.80 | 72.25 / 85.70 |
| DeskDrop | 82.28 / 88.26 | 82.28 / 88.26 | 63.95 / 77.91 | 63.95 / 79.07 |
| KuaiRand | 18.91 / 58.91 | 19.00 / 59.03 | 17.67 / 45.98 | 16.67 / 44.38 |
| REES46 | 51.89 / 74.96 | 51.71 / 74.95 | 9.75 / 27.55 | 9.55 / 27.45 |
| Groceries | 2.90 / 11.85 | 2.86 / 11.86 | 2.04 / 14.29 | 2.04 / 14.29 |

Gowalla is back at 18.75 / 48.46, and Tmall at 15.45 / 40.08. KuaiRand's new users remain 1.0 and 1.6 points lower. The first guess, that tiers now shared the
quota, was wrong: f82bcdf undid that and changed nothing.

The cause is [serving-6](../../bugs/build/new-accounts-after-build.md), as intended: a build now weighs short histories less in its trending counts, which are what a new
user gets. It is not noise from fitting, because both commits repeated their figures exactly. These are the hits of the 498 new users:

| Code | At 20 | At 200 | Queries lost / gained against 304adf9, at 20 and at 200 |
| --- | --- | --- | --- |
| 304adf9 | 88 (17.67%) | 229 (45.98%) | |
| 907a393 | 83 (16.67%) | 221 (44.38%) | 6 / 1 and 9 / 1 |
| 907a393, with `compute_trend_weights` returning 1 | 87 (17.47%) | 227 (45.58%) | 4 / 3 and 2 / 0 |

The last run also tunes the same trending weight and shares as 304adf9. The fix stays, because without it 20 new accounts can start a trend.

Commit 5270f98 [rounds each pair's counts](../../bugs/live/deleted-repeat-users-end-trends.md). KuaiRand then gives 18.75 / 58.86, and 16.67 / 45.18 for new users.
That difference comes from tuning anew: with the ranking and the network that 907a393 fitted, it gives 19.02 / 59.00 and 16.67 / 44.38.
