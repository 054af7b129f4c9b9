from coengage.build.plan import derive_user_budget
from coengage.etcd.membership import Members, NodeInfo
from coengage.roles.controller.event_budget import choose_default_budget


def create_node(role, address, disk_bytes=10**15):
    return NodeInfo(address, role, address, 0, thread_count=4, disk_bytes=disk_bytes)


SERVER, WORKERS = create_node("server", "s:1"), [create_node("worker", f"{host}:1") for host in "ab"]


def test_the_scarcest_resource_sets_the_budget():
    assert choose_default_budget(Members([SERVER, *WORKERS], []), 0) == 1_600_000_000
    workers_of_one_host = [create_node("worker", f"a:{port}", disk_bytes=10**11) for port in (1, 2)]
    assert choose_default_budget(Members([SERVER, *workers_of_one_host], []), 0) == 400_000_000
    assert choose_default_budget(Members([], []), 0) == 100_000_000


def test_users_limit_the_budget_but_an_import_of_new_users_fits():
    assert derive_user_budget(10_000_000, 0, 0) == 1_600_000_000
    assert derive_user_budget(10_000_000, 2_000_000_000, 0) == 6_000_000_000
    assert derive_user_budget(10, 0, 0) == 100_000_000
    assert derive_user_budget(10, 0, 5_000_000_000) > 5_000_000_000


def test_a_failed_node_keeps_the_budget_and_a_restarting_one_lowers_it_slowly():
    assert choose_default_budget(Members([SERVER], WORKERS), 0) == 1_600_000_000
    assert choose_default_budget(Members(WORKERS[:1], []), 1_600_000_000) == 1_440_000_000
