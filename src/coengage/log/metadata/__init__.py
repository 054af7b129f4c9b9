"""The log's keys in etcd: the catalog of segments, writer generations, losses and the status."""
