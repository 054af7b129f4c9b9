"""The storage role: an etcd member and the log's segments."""
