"""Errors whose message is written for the user."""


class FedcausalError(Exception):
    """Base class. The CLI prints the message without a traceback and exits with `exit_code`."""

    exit_code = 1


class InputError(FedcausalError):
    """A file, argument or message is invalid. The message names the cause."""

    exit_code = 2


class UnavailableError(FedcausalError):
    """No replica could serve the request before the timeout. A write may still take effect."""

    exit_code = 3


class OverloadedError(UnavailableError):
    """The replica refused the request without any effect, because too many others wait."""


class AuthorizationError(FedcausalError):
    """The credential is unknown or revoked, or its role does not permit the request."""

    exit_code = 4


class NotFoundError(FedcausalError):
    """The named search, graph, test or site does not exist."""

    exit_code = 5
