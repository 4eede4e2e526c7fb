"""The exceptions of this package."""


class RuthvenError(Exception):
    """The base class of all of them."""


class ConfigError(RuthvenError):
    """A configuration or credential file is unreadable or invalid."""


class CorruptCutError(RuthvenError):
    """The bytes are not a complete, intact cut of a supported format version."""


class DivergenceError(RuthvenError):
    """A live book does not match the cluster's history."""


class UnavailableError(RuthvenError):
    """No replica gave a valid answer before the timeout."""


class RequestError(RuthvenError):
    """The cluster refused the request permanently. ``code`` is an error code of the HTTP API."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(f"{code}: {message}")
        self.code = code
        self.message = message


class InputError(RuthvenError, ValueError):
    """A table is invalid, and nothing was applied. The message names the row, from 0, the column and the value."""


class RejectedError(RuthvenError):
    """The cluster decided a write, and the result is neither ``applied`` nor ``duplicate``."""
