"""The etcd client, membership, credentials and the file service."""
