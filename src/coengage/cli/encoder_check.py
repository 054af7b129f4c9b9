"""The start-up check of `build.encoder`."""

import importlib

from coengage.config import Config


def check_custom_encoder(config: Config) -> None:
    """Raise InvalidInputError if a worker with this process's environment can't use the configured encoder."""
    if config.build.has_custom_encoder:
        # The module imports numba, which a supervisor otherwise doesn't load.
        importlib.import_module("coengage.model.interface").load_encoder_class(config.build)
