import pytest

from coengage.core.tasks import map_concurrently


async def test_error_of_a_task_has_no_cyclic_context():
    async def raise_error(key):
        raise KeyError(key)

    with pytest.raises(KeyError) as raised:
        await map_concurrently(raise_error, [1, 2], 2)
    assert raised.value.__context__ is None
