import itertools
import random
from unittest.mock import Mock

from hypothesis import given
from hypothesis import strategies as st

from coengage.roles.server.runtime.frames import FrameProtocol


class FrameRecorder(FrameProtocol):
    def __init__(self):
        super().__init__()
        self.frames, self.sent_chunks = [], []
        self.connection_made(Mock(is_closing=lambda: False, writelines=self.sent_chunks.extend))

    def receive_frame(self, *frame):
        self.frames.append(frame)

    def feed_data(self, data, read_sizes):
        remaining, sizes = memoryview(data), itertools.cycle(read_sizes)
        while remaining:
            buffer = self.get_buffer(-1)
            size = min(len(buffer), len(remaining), next(sizes))
            assert size > 0
            buffer[:size], remaining = remaining[:size], remaining[size:]
            self.buffer_updated(size)


@given(
    st.lists(st.integers(0, 50) | st.integers(32_700, 32_800) | st.integers(0, 200_000), max_size=8),
    st.lists(st.integers(1, 30), max_size=4),
)
def test_payloads_survive_any_segmentation_and_later_frames(payload_sizes, read_sizes):
    expected = [(index, 2**40, 255, 2, random.Random(size).randbytes(size)) for index, size in enumerate(payload_sizes)]
    recorder = FrameRecorder()
    for frame in expected:
        recorder.send_frame(*frame)
    recorder.feed_data(b"".join(recorder.sent_chunks), [*read_sizes, 50_000])
    assert recorder.frames == expected


def test_an_oversized_frame_aborts_the_connection():
    recorder = FrameRecorder()
    recorder.feed_data(b"\xff" * 100, [100])
    recorder.transport.abort.assert_called()
    assert recorder.frames == []
