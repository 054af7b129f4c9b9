# The test of `build.task_memory` failed now and then

Found by CI: `item-edges` seemed to allocate 7,966,014 bytes under a limit of 4 MiB. Three earlier full runs had passed.

**Cause.** tracemalloc counts the whole interpreter. pathlib interns every file name, and each one uses up a slot of Python's table of
interned strings, also after it is freed. After about 214,000 names, the table is allocated again: 7,689,584 bytes. Which test pays
depends on the tests that ran in its process before.

**Reproduction.** A plugin left 150 free slots before the traced build. The test then failed, with 8,911,767 bytes in `aggregate`.

**Fix.** tests/support/allocations.py forces that allocation before it starts to measure. All four tests that use tracemalloc call it.
Their limits and workloads are unchanged.

**Cost.** None for the product.
