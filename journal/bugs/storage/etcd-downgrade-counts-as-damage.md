# An older etcd counted as a damaged disk, and 3.7 disabled checks

**Symptom.** With `node.etcd_path` at 3.4.16 after 3.5.30 had run, the status advised giving up two of three nodes.

**Fix.** A node with a write-ahead log compares the executable with its stored minor version before it writes or starts anything. It accepts that
version and the next. That also refuses the rollback of one member in the middle of an upgrade, which etcd would allow.

**3.7.** By its source, `keys_only` reads come from the index and lack the lease, so three damage checks would pass silently. No build of it could be
run here, so it is refused for new clusters and for upgrades. A cluster that already runs it continues, because no older etcd opens its data.

**The default stays 3.4.16.** conda-forge offered nothing newer that the code supports, and Debian 12's 3.4.23 has the stale-read bug. A supported etcd on
PATH is preferred to the download, and the manual recommends 3.5.

**Test.** `test_etcd_path_may_only_upgrade_by_one_minor_version` in tests/cluster/test_etcd_binary.py.
