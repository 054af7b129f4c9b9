"""Structured logs: one JSON object per line on stderr."""

import logging
import os

import structlog


def configure_logging(node_name: str) -> None:
    """Format the records of structlog (from COENGAGE_LOG_LEVEL) and of libraries (from WARNING) alike."""
    structlog.contextvars.bind_contextvars(node=node_name)
    processors: list[structlog.typing.Processor] = [
        structlog.contextvars.merge_contextvars,
        structlog.processors.add_log_level,
        structlog.processors.TimeStamper(fmt="iso"),
        structlog.processors.format_exc_info,
    ]
    formatter = structlog.stdlib.ProcessorFormatter
    handler = logging.StreamHandler()
    handler.setFormatter(formatter(processor=structlog.processors.JSONRenderer(), foreign_pre_chain=processors))
    logging.basicConfig(handlers=[handler], level=logging.WARNING, force=True)
    logging.captureWarnings(True)
    logging.getLogger("coengage").setLevel(os.environ.get("COENGAGE_LOG_LEVEL", "INFO").upper())
    structlog.configure([*processors, formatter.wrap_for_formatter], logger_factory=structlog.stdlib.LoggerFactory())
