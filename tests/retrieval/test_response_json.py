import json

import numpy as np

from coengage.jit.intrinsics import get_address
from coengage.jit.memory import fill_struct
from coengage.retrieval.planning import REQUEST
from coengage.retrieval.requests import Envelope
from coengage.retrieval.response_json import WRITER, encode_fragments, write_responses
from coengage.retrieval.selection import RESULT


def test_every_score_and_source_mask_is_written_exactly():
    scores, text, fragments = np.arange(1_000_000), b"\1\0a".ljust(16), encode_fragments(Envelope(1))
    results, output, vector = np.zeros(len(scores), RESULT), np.zeros(16 << 20, np.uint8), np.zeros(2, np.int64)
    results["text"], results["score_and_sources"] = get_address(text), 8 * scores + scores % 7 + 1
    request = fill_struct(REQUEST, results=results.ctypes.data, results_end=results.ctypes.data + results.nbytes)
    writer = fill_struct(
        WRITER, fragments=get_address(fragments), output=output.ctypes.data, vectors=vector.ctypes.data
    )
    write_responses(writer.ctypes.data, request.ctypes.data, 0, 1)
    response = json.loads(output[vector[0] - output.ctypes.data :][: vector[1]].tobytes())
    assert response["scores"] == (scores / 1e6).tolist()
    assert response["sources"] == (scores % 7 + 1).tolist()
