"""A recovery while one of the two remaining storage nodes has a wrong clock."""

import time

import pytest

from coengage.core.errors import UnavailableError
from coengage.publication.records import PublicationState
from coengage.publication.store import decode_record
from coengage.roles.storage.recovery import prepare_recovery
from coengage.transport.files.client import FileClient

LARGE_ERROR = pytest.mark.xfail(strict=True, raises=UnavailableError, reason="tools2-8: no version suits both clocks")


@pytest.mark.parametrize("clock_error", [5, -5, pytest.param(3600, marks=LARGE_ERROR)])
async def test_version_is_a_true_time_during_the_recovery(log, monkeypatch, clock_error):
    read_clock = FileClient.read_clock

    async def read_shifted_clock(files, address):
        if address == log.addresses[0]:
            raise UnavailableError(f"{address} is down")
        return (await read_clock(files, address))[0] + clock_error * (address == log.addresses[2]), 0.0, 0.0

    monkeypatch.setattr(FileClient, "read_clock", read_shifted_clock)
    start_ms = time.time_ns() // 10**6
    writes = await prepare_recovery(log.config, log.etcd, log.addresses[1:], 1)
    version_ms = decode_record(writes[0].value, PublicationState).last_version // 1000
    assert start_ms <= version_ms <= time.time_ns() // 10**6
