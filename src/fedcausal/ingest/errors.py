"""Errors about a site's records."""

from fedcausal.protocol.errors import InputError


class DataError(InputError):
    """The message is for the steward and may show paths, lines and values.

    Only `public_message` may leave the site. It holds fixed text and names from the dictionary.
    """

    def __init__(self, message: str, public_message: str = "the site's data files cannot be read") -> None:
        super().__init__(message)
        self.public_message = public_message


class CorruptCohortError(DataError):
    def __init__(self, message: str) -> None:
        super().__init__(message, "a frozen cohort is damaged or missing")
