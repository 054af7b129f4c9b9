"""A decoder of the binary response, written from docs/clients.md."""

import struct


def decode_results(data):
    """Yield the fields of each result, in the order of its JSON."""
    while data:
        format_version, flags, count, size, version = struct.unpack_from("<BBHIQ", data)
        assert format_version == 1 and flags < 8 and size <= len(data)
        ids_start = 16 + (9 if flags & 4 else 8) * count
        *ids, rest = data[ids_start:size].split(b"\xff")
        assert len(ids) == count and not rest
        scores, sources = list(struct.unpack_from(f"<{count}d", data, 16)), list(data[16 + 8 * count : ids_start])
        fields = version, flags & 1 != 0, flags & 2 != 0, [encoded_id.decode() for encoded_id in ids], scores
        yield (*fields, sources) if flags & 4 else fields
        data = data[size:]
