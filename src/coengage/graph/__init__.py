"""Pure kernels: aggregation, sampling, co-engagement, PageRank and edge-centric records."""
