from collections import Counter

from coengage.core.files import FileReference
from coengage.roles.server.versions.download_plan import choose_relays

FILES = [FileReference(f"build/lists-{number}", 1, "", (f"worker-{number % 4}",)) for number in range(2000)]


def test_few_servers_download_from_the_workers():
    assert choose_relays(FILES, [f"server-{number}" for number in range(12)], "server-0") == {}


def test_workers_send_a_bounded_number_of_copies_and_servers_share_the_rest():
    servers = [f"server-{number}" for number in range(60)]
    relays = {server: choose_relays(FILES, servers, server) for server in servers}
    for file in FILES:
        direct_servers = {server for server in servers if file.name not in relays[server]}
        assert len(direct_servers) == 12
        assert {relays[server][file.name] for server in set(servers) - direct_servers} == direct_servers
    upload_counts = Counter(relay for names in relays.values() for relay in names.values())
    assert max(upload_counts.values()) < 1.3 * min(upload_counts[server] for server in servers)
