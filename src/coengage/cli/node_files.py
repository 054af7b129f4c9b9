"""The files that `up`, `init` and `node` share: node configurations and directory locks."""

import contextlib
import fcntl
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any

import tomli_w

from coengage.config import Config, parse_config
from coengage.core.errors import CoengageError
from coengage.core.files import create_directory, write_atomically


def override_config(config: Config, **sections: Mapping[str, Any]) -> Config:
    """Return `config` with the given keys replaced. Keys that were unset stay unset."""
    values = config.model_dump(mode="json", exclude_unset=True, exclude_none=True)
    return parse_config(values | {name: {**values.get(name, {}), **keys} for name, keys in sections.items()})


def write_config(path: Path, config: Config) -> None:
    values = config.model_dump(mode="json", exclude_unset=True, exclude_none=True)
    write_atomically(path, [tomli_w.dumps(values).encode()])


@contextlib.contextmanager
def lock_directory(directory: Path) -> Iterator[None]:
    """Create `directory`, and raise CoengageError if another process has locked it."""
    create_directory(directory.absolute())
    with (directory / "lock").open("a") as file:
        try:
            fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError as error:
            raise CoengageError(f"data directory {directory} is in use by another coengage process") from error
        yield
