"""The IDs by which servers recognize the copies of one request. See journal/decisions/log/write-order.md."""

import secrets

WRITE_ID_HEADER = "Coengage-Write-ID"
CALL_TIME_HEADER = "Coengage-Call-Time"  # The time from which the ID's deadline was computed. It dates a deletion.
WRITE_ID_LENGTH = 32
ROLE_HEADER = "Coengage-Role"  # With the value "primary", no other cluster answers the request.
MAX_CANCELLED_IDS = 1000  # Per request.


def generate_write_id(deadline_ms: int) -> str:
    return f"{deadline_ms:015d}-{secrets.token_hex(8)}"
