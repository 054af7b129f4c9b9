from hypothesis import HealthCheck, settings

pytest_plugins = [
    "tests.support.ports",
    "tests.support.etcd",
    "tests.support.cluster_storage",
    "tests.support.prerequisites",
]

# The first example of a kernel test includes compilation, so there is no deadline.
settings.register_profile(
    "seeded", derandomize=True, deadline=None, max_examples=50, suppress_health_check=[HealthCheck.too_slow]
)
settings.load_profile("seeded")
