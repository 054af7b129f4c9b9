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
