"""The kernel that decodes JSON events must agree with `decode_events` on every body that it accepts."""

import json
import random

import pytest

from coengage.events.decoding import JSON_MEDIA_TYPE, NDJSON_MEDIA_TYPE, decode_events
from coengage.roles.server.http.event_bodies import decode_json_bodies

EVENT_TYPES = "click", "clicked", "like", "gefällt"
IDS = "a", "null", 'q"\\/', "é😀", "x" * 256, 0, -5, 2**63 - 1
RARE_VALUES = "", "x" * 257, "CLICK", None, True, [], {}, -0.0, -1, 1.5, 1e3, 1e31, 2**64, 10**11, 2024031512, "12"
MUTATION_BYTES = b'"\\{}[],:.-+ \n\r019eZTn\x00\x80\xff'


def generate_timestamp(generator, max_day=28):
    fields = [generator.randint(*bounds) for bounds in [(2001, 2099), (1, 12), (1, max_day), (0, 23), (0, 59), (0, 59)]]
    fraction = generator.choice(["", ".5", ".999", ".123999", ".999999999"])
    text = "{}-{:02}-{:02}T{:02}:{:02}:{:02}".format(*fields) + fraction + generator.choice(["Z", "+05:30", "-23:59"])
    return generator.choice([text, None, generator.randrange(10**12, 10**13), generator.randrange(10**9, 19 * 10**8)])


def generate_event(generator, has_rare_values):
    optional_fields = {
        "event_type": generator.choice([*EVENT_TYPES, None]),
        "timestamp": generate_timestamp(generator, 31 if has_rare_values else 28),
        "value": generator.choice([0, 7, None, round(generator.uniform(1, 1000), generator.randrange(12))]),
    }
    fields = [("user_id", generator.choice(IDS)), ("item_id", generator.choice(IDS))]
    fields += generator.sample(list(optional_fields.items()), generator.randrange(4))
    if has_rare_values and generator.random() < 0.2:
        fields.append((generator.choice([*dict(fields), "type", "other"]), generator.choice(RARE_VALUES)))
    return dict(generator.sample(fields, len(fields)))


def generate_body(generator, is_mutated=False):
    events = [generate_event(generator, is_mutated) for _ in range(generator.randint(1, 3))]
    separators, has_lines = generator.choice([(",", ":"), (" , ", " : ")]), generator.random() < 0.3
    texts = [json.dumps(event, separators=separators, ensure_ascii=False) for event in events]
    body = bytearray(("\n".join(texts) if has_lines else f"[{separators[0].join(texts)}]").encode())
    body += generator.choice([b"", b"\n"])
    for _ in range(generator.randrange(3) if is_mutated else 0):
        start = generator.randrange(len(body))
        body[start : start + generator.randrange(2)] = generator.sample(MUTATION_BYTES, generator.randrange(2))
    return bytes(body), has_lines, generator.randrange(10**13)


def list_rows(events):
    return [{"value": None} | row for row in events.to_pylist()]


def count_accepted_bodies(bodies, event_types=EVENT_TYPES):
    events, bounds = decode_json_bodies(bodies, event_types)
    events.validate(full=True)
    accepted = [(body, start, end) for body, start, end in zip(bodies, bounds, bounds[1:], strict=False) if end > start]
    for (body, has_lines, timestamp), start, end in accepted:
        expected = decode_events(body, NDJSON_MEDIA_TYPE if has_lines else JSON_MEDIA_TYPE, event_types, timestamp)
        assert list_rows(events[start:end]) == list_rows(expected), body
    return len(accepted)


def test_common_spellings_are_accepted():
    generator = random.Random(1)
    assert count_accepted_bodies([generate_body(generator) for _ in range(200)]) == 200


def test_mutated_bodies_are_refused_or_decoded_like_in_python():
    generator = random.Random(2)
    assert 300 < count_accepted_bodies([generate_body(generator, is_mutated=True) for _ in range(1200)]) < 900


def test_truncated_bodies_are_refused():
    body = b'[{"user_id":"a","item_id":1,"timestamp":"2024-02-29T00:00:00.1+01:00","value":1.5,"event_type":null}]'
    assert count_accepted_bodies([(body[:size], False, 0) for size in range(len(body) + 1)]) == 1


@pytest.mark.parametrize(
    "fields",
    [
        b"",
        b',"event_type":null',
        b',"event_type":"like","user_id":2',
        b',"event_type":"like","timestamp":0123456789012',
    ],
)
def test_refused_body_leaves_no_row(fields):
    valid_body = b'[{"user_id":"a","item_id":"b","event_type":"like"}]', False, 5
    body = b'%b,{"user_id":1,"item_id":1%b}]' % (valid_body[0][:-1], fields), False, 0
    assert count_accepted_bodies([valid_body, body, valid_body], ("like",)) == 2
