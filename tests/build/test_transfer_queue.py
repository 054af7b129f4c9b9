import asyncio

import pytest

from coengage.build.executors.transfer_queue import Transfer, TransferQueue
from coengage.transport.files.client import CopyError
from coengage.transport.hedging import PeerError


class Peers:
    """Peers that each take one request at a time, and answer with their own name."""

    def __init__(self, hedge_delay=3600):
        self.queue, self.requests, self.cancelled_peers = TransferQueue(hedge_delay), [], []
        self.queue.healthy = frozenset("abcdefghijklmnop")
        self.byte_rates, self.missing_files, self.failing_peers = {}, set(), set()

    async def send_request(self, peer, meter, files):
        self.requests.append((peer, files))
        try:
            while peer in self.byte_rates:
                meter.pending_bytes += self.byte_rates[peer] // 100
                await asyncio.sleep(0.01)
        except asyncio.CancelledError:
            self.cancelled_peers.append(peer)
            raise
        if peer in self.failing_peers:
            raise PeerError(f"{peer} has failed")
        if any((peer, file) in self.missing_files for file in files):
            raise CopyError(f"{peer} lacks a file")
        return [peer] * len(files)

    def start_reads(self, files, peers="ab", size=1e9):
        transfers = [Transfer(self.send_request, file, peers, size, is_batched=True) for file in files]
        return asyncio.create_task(asyncio.wait_for(self.queue.run_transfers(transfers), 60))


async def test_busy_peer_gets_no_further_transfers():
    peers = Peers()
    peers.byte_rates["a"] = 0
    first_read = peers.start_reads([0])
    assert await peers.start_reads(range(1, 20)) == ["b"] * 19
    del peers.byte_rates["a"]
    assert await first_read == ["a"]


async def test_small_transfers_of_several_tasks_share_a_request_in_their_order():
    peers = Peers()
    await asyncio.gather(*(peers.start_reads(range(start, start + 2), "a", size=100) for start in (0, 2, 4)))
    assert peers.requests == [("a", [0, 1]), ("a", [2, 3, 4, 5])]


async def test_stalled_request_is_repeated_and_aborted_and_its_peer_is_avoided():
    peers = Peers(hedge_delay=0.2)
    peers.byte_rates["a"] = 0
    assert await peers.start_reads([0]) == ["b"]
    assert await peers.start_reads([1, 2]) == ["b", "b"]
    assert [peer for peer, _ in peers.requests] == list("abbb") and peers.cancelled_peers == ["a"]


async def test_only_the_request_of_the_much_slower_peer_is_repeated():
    peers = Peers(hedge_delay=0.4)
    peers.byte_rates |= {"a": 1_000_000, "c": 100_000_000, "d": 50_000_000}
    other_reads = [peers.start_reads([peer], peer + "e") for peer in "cd"]
    assert await peers.start_reads([0]) == ["b"]
    peers.byte_rates.clear()
    assert await asyncio.gather(*other_reads) == [["c"], ["d"]]


async def test_pending_request_leaves_a_quarantined_peer():
    peers = Peers()
    peers.byte_rates["a"] = 100_000_000
    read = peers.start_reads([0])
    while not peers.requests:
        await asyncio.sleep(0)
    peers.queue.healthy -= {"a"}
    assert await read == ["b"]


async def test_quarantined_peer_is_read_only_if_no_other_has_the_file():
    peers = Peers()
    peers.queue.healthy -= {"a"}
    peers.missing_files = {("b", 1)}
    assert await peers.start_reads([0, 1]) == ["b", "a"]


async def test_batch_succeeds_when_each_peer_lacks_a_different_file():
    peers = Peers()
    peers.missing_files = {("a", 0), ("b", 1)}
    assert await peers.start_reads([0, 1], size=1) == ["b", "a"]


async def test_transfer_fails_with_the_errors_of_all_its_peers():
    peers = Peers()
    peers.failing_peers, peers.missing_files = {"a"}, {("b", 1)}
    with pytest.raises(PeerError, match="a has failed; b lacks a file"):
        await peers.start_reads([0, 1], size=1)


async def test_cancellation_aborts_requests_and_drops_waiting_transfers():
    peers = Peers()
    peers.byte_rates["a"] = 0
    read = peers.start_reads([0, 1], "a")
    while not peers.requests:
        await asyncio.sleep(0)
    read.cancel()
    while not peers.cancelled_peers:
        await asyncio.sleep(0)
    del peers.byte_rates["a"]
    assert await peers.start_reads([2], "a") == ["a"]
    assert peers.requests == [("a", [0]), ("a", [2])]
