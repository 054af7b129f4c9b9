"""The memory that the servers have for a version, from which the default of `serving.replicated_memory` follows."""

from collections import Counter
from collections.abc import Sequence

from coengage.core.resources import compute_version_memory
from coengage.etcd.membership import NodeInfo


def estimate_version_memory(nodes: Sequence[NodeInfo]) -> int | None:
    """Return the bytes that the smallest server has for each of two versions. Nodes on one host share its memory."""
    node_counts = Counter(node.address.rpartition(":")[0] for node in nodes)
    shares = [
        node.memory_bytes / node_counts[node.address.rpartition(":")[0]] for node in nodes if node.role == "server"
    ]
    return compute_version_memory(min(shares)) if shares else None
