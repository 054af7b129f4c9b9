import structlog
from hypothesis import HealthCheck, settings
from hypothesis.internal.conjecture import providers

pytest_plugins = [
    "tests.support.ports",
    "tests.support.etcd",
    "tests.support.cluster_storage",
    "tests.support.prerequisites",
    "tests.support.scheduling",
]

# Rendering a traceback's local variables can block the event loop until an in-process leader's lease expires.
*processors, _ = structlog.get_config()["processors"]
structlog.configure([*processors, structlog.dev.ConsoleRenderer(exception_formatter=structlog.dev.plain_traceback)])

# The first example of a kernel test includes compilation, so there is no deadline.
settings.register_profile(
    "seeded", derandomize=True, deadline=None, max_examples=50, suppress_health_check=[HealthCheck.too_slow]
)
settings.load_profile("seeded")
# Hypothesis also draws the constants of all imported local modules, so examples would depend on the preceding tests.
providers._get_local_constants = providers.Constants
