# A new cluster downloaded an etcd that had never run

**Found by** a model-run review of this journal (journal-25).

**Symptom and cause.** Without etcd on PATH, `find_etcd` asked conda-forge for the newest accepted version, 3.7. Our copy of
that channel ends at 3.4.16, so every test ran on another etcd than users got. No failure on 3.7 is known: we can't run it.

**Fix.** A new cluster downloads exactly 3.4.16. Debian 12's 3.4.23 is no alternative, because it has the stale-read bug that we
refuse. A cluster that already runs 3.7 keeps it. A node without a log now asks its peers for the version at every start, so a
first guess of 3.4 can't keep it out of such a cluster.

conda-forge has no Arm build of it, so Arm downloads etcd's own release archive. We rejected Debian's newer packages, whose
addresses vanish with the next upload.

**Cost.** etcd no longer maintains 3.4, and calls its Arm build unsupported. A first start on Arm needs access to GitHub.

**Not verified.** We could neither reach that archive nor run on Arm. The tests use a local archive, and the address follows the
pattern of other etcd releases. No digest is pinned, so the download rests on TLS and gzip's checksum.

**Test.** `test_new_cluster_downloads_the_tested_version` resolves the requested specification against a list
that includes 3.7.3. It replaces the test that required the newest version.
