# What each component gains and costs

`python -m journal.experiments.ablations DATASETS NAME` removes one component from the untuned defaults. Recalls are
@20 / @200 on up to 10,000 test users. Each row is one run on a busy machine, where CPU times vary by about 30%: no
difference in the request column is larger than that noise, because the entry budget fixes a request's work.

| gowalla | Fused | U2U2I alone | Build, CPU-s | Ranking, µs per request |
| --- | --- | --- | --: | --: |
| defaults | 0.1820 / 0.4847 | 0.1338 / 0.3841 | 9.3 | 20 |
| no popularity correction | 0.1769 / 0.4821 | 0.1346 / 0.3835 | 9.2 | 23 |
| first hop only | 0.1827 / 0.4846 | 0.1331 / 0.3791 | 8.3 | 25 |
| sampling of a large graph | 0.1832 / 0.4786 | 0.1358 / 0.3778 | 7.8 | 17 |
| lists of a large graph | 0.1813 / 0.4646 | 0.1358 / 0.3867 | 5.2 | 18 |
| untrained encoder | 0.1793 / 0.4747 | 0.0333 / 0.0835 | 7.4 | 20 |
| no balancing | 0.1821 / 0.4849 | 0.1341 / 0.3861 | 8.1 | 16 |

| tmall | Fused | U2U2I alone | Build, CPU-s | Ranking, µs per request |
| --- | --- | --- | --: | --: |
| defaults | 0.1392 / 0.3930 | 0.0543 / 0.1776 | 5.8 | 16 |
| no popularity correction | 0.0997 / 0.3533 | 0.0582 / 0.1861 | 5.9 | 19 |
| first hop only | 0.1419 / 0.3930 | 0.0521 / 0.1759 | 5.7 | 14 |
| sampling of a large graph | 0.1396 / 0.3849 | 0.0491 / 0.1654 | 5.2 | 24 |
| lists of a large graph | 0.1434 / 0.3885 | 0.0552 / 0.1812 | 3.4 | 16 |
| untrained encoder | 0.1403 / 0.3914 | 0.0155 / 0.0626 | 4.9 | 19 |
| no balancing | 0.1392 / 0.3930 | 0.0543 / 0.1776 | 5.2 | 18 |

| tiktok | Fused | U2U2I alone | Build, CPU-s | Ranking, µs per request |
| --- | --- | --- | --: | --: |
| defaults | 0.0866 / 0.2240 | 0.0584 / 0.1533 | 1.9 | 11 |
| no popularity correction | 0.0964 / 0.2377 | 0.0594 / 0.1525 | 1.7 | 13 |
| first hop only | 0.0842 / 0.2171 | 0.0569 / 0.1540 | 1.8 | 12 |
| sampling of a large graph | 0.0812 / 0.2467 | 0.0636 / 0.1561 | 1.6 | 14 |
| lists of a large graph | 0.0838 / 0.2597 | 0.0638 / 0.1458 | 1.7 | 12 |
| untrained encoder | 0.0835 / 0.2170 | 0.0414 / 0.1414 | 2.2 | 11 |
| no balancing | 0.0866 / 0.2240 | 0.0584 / 0.1533 | 1.9 | 14 |

- **Popularity correction** costs nothing. It gains 40% of recall@20 on tmall, 3% on gowalla, and loses 10% on tiktok,
  where tuning lowers it to its bound.
- **PageRank's second hop** gains 3% on sparse tiktok, nothing on gowalla, and loses 2% of recall@20 on tmall. The stage
  is 17% of the task CPU and 30% of the bytes of a 5M-node build. We expected more.
- **Sampling** as for a large graph costs 1 to 2% of recall@200 on gowalla and tmall, and its short lists 4% and 1%.
  Both help untuned tiktok, because they weaken heavy users. Without sampling, a viral item makes a build impossible.
- **The encoder's training** multiplies U2U2I's recall by 3 to 4.6 on the two larger datasets. After fusion that is at most
  2% of recall@200 there; on the synthetic log it is 14% ([codes.md](../../decisions/build/codes.md)).
- **Balancing** changes no recall. It bounds a cluster's queue.
- **The live pool and trending** have no effect on a fixed split. In replay they take recall@200 from 0.311 to 0.455
  with a new trend, and from 0.399 to 0.400 with steady traffic ([active-pool.md](../../decisions/live/active-pool.md)). They cost 3 to 10 µs
  per request together with the cluster lists, 0.7 to 2.2 µs per event, and nothing per build.
