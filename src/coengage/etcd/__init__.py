"""The etcd client, and the list of nodes."""
