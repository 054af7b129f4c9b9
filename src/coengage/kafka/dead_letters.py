"""The destinations of invalid messages. Each returns only once the messages' offsets may be committed."""

import os
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

import msgspec
from confluent_kafka import KafkaError, KafkaException, Message, Producer

from coengage.core.errors import CoengageError, InvalidInputError
from coengage.core.files import sync_directory


class DeadLetter(NamedTuple):
    message: Message
    cause: str

    def get_metadata(self) -> dict[str, object]:
        return {
            "topic": self.message.topic(),
            "partition": self.message.partition(),
            "offset": self.message.offset(),
            "timestamp": self.message.timestamp()[1],
            "cause": self.cause,
        }


def refuse_dead_letters(letters: Sequence[DeadLetter]) -> None:
    description = "{topic}, partition {partition}, offset {offset}: {cause}".format_map(letters[0].get_metadata())
    advice = "to continue past invalid messages, set --dead-letter-topic, --dead-letter-file or --skip-invalid-rows"
    raise InvalidInputError(f"{description}; {advice}")


def append_dead_letters(path: Path, letters: Sequence[DeadLetter]) -> None:
    records = []
    for letter in letters:
        value = letter.message.value() or b""
        try:
            records.append(letter.get_metadata() | {"value": value.decode()})
        except UnicodeDecodeError:
            records.append(letter.get_metadata() | {"value_base64": value})
    with path.open("a+b") as file:
        # A crash or a full disk can leave an incomplete last line.
        is_line_incomplete = file.tell() > 0 and os.pread(file.fileno(), 1, file.tell() - 1) != b"\n"
        file.write(b"\n" * is_line_incomplete + msgspec.json.Encoder().encode_lines(records))
        file.flush()
        os.fsync(file.fileno())
    sync_directory(path.parent)


def produce_dead_letters(producer: Producer, topic: str, letters: Sequence[DeadLetter]) -> None:
    errors: list[KafkaError | None] = []
    try:
        for letter in letters:
            producer.produce(
                topic,
                letter.message.value(),
                letter.message.key(),
                headers=[(f"coengage.{name}", str(value)) for name, value in letter.get_metadata().items()],
                on_delivery=lambda error, _message: errors.append(error),
            )
    except KafkaException as exception:
        errors.append(exception.args[0])
    producer.flush()  # Returns within message.timeout.ms.
    for error in errors:
        if error is not None:
            raise CoengageError(f"can't write to the dead-letter topic {topic}: {error.str()}")
