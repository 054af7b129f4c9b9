# Similar items

**Problem.** Item lists are tuned to predict a user's next item, which favors bestsellers. On a grocery log, release 0.4.0
had bananas in the top 10 of 98% of products. `implicit`'s cosine has them in 29%, and 31% of its neighbors in the same category.

A second list per item would double the largest serving table. So a request reads the degrees of the list's items, undoes
the list's correction, and divides by `(degree + shrinkage) ** exponent`. Cells are the percentage of products with bananas, and of
neighbors in the same category, for every fifth of the products ranked 21 to 5,000. The stored lists had 69, 26.

| Exponent | No shrinkage | 50 | 200 | The item's own degree plus 10 |
| --- | --- | --- | --- | --- |
| 0.5 | 5, 15 | 50, 34 | 75, 26 | 55, 31 |
| 0.7 | 1, 4 | **9, 38** | 37, 33 | 20, 36 |
| 1 | 0, 2 | 0, 35 | 3, 38 | 3, 36 |

A stronger exponent alone fails, because items with one buyer win. The chosen values changed the same-category share from
76.7 to 77.0% on rees46, and from 22.4 to 23.3% on kuairand.

## In the request kernel

Dozens of NumPy calls made a request cost 21 to 32 recommendations. It is now a request of the batcher with one seed item and no user, so
it shares the patterns, admission, forwarding, flags and both response formats. It costs [half of a recommendation](../../measurements/requests/read-routes.md).

- Scores span many orders of magnitude, but the selection orders integers of 20 bits. So it gets the high bits of each weight as a float, whose 13 bits of
  mantissa match the four digits of a response. The last digit can differ from that of the exact weight.
- One sort of all items would let ties mix the list, the queue and the hop's further items. So they are selected in turn, and later tiers only if needed.
- The popularity correction reads each neighbor's degree, with prefetches, and takes its factor from a table up to a degree of 4,094.
