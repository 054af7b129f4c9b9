"""Delays the servers' events, so that hides and deletions pass them, and replicas apply the log in different orders."""

import contextlib

from tests.faults.host_faults import partition_from_servers
from tests.faults.process_faults import kill_node, pause_node
from tests.faults.scenario import Step

_DELAYS = (0.25, 0.5, 3)  # Around serving.pool_max_lag. The shortest leaves most responses without the flag.
_DURATIONS = (8, 18)


@contextlib.asynccontextmanager
async def delay_events(node, generator):
    """This needs `Deployment.patch_servers` with HAS_BACKLOGS."""
    node.event_delay_path.write_text(str(generator.choice(_DELAYS)))
    yield
    node.event_delay_path.unlink()


def generate_backlog_steps(deployment, generator):
    """Delay one server, or all. A fault of a further server makes the others choose a delayed source."""
    servers = deployment.get_nodes("server")
    while True:
        groups = [[(delay_events, generator.choice(servers))], [(delay_events, node) for node in servers]]
        for fault in (kill_node, pause_node, partition_from_servers):
            faulty_node, *others = generator.sample(servers, len(servers))
            groups.append([(fault, faulty_node), *((delay_events, node) for node in others)])
        for faults in generator.sample(groups, len(groups)):
            yield Step(faults, generator.choice(_DURATIONS), during_switch=generator.random() < 0.4)
