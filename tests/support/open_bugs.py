"""Expected failures for which a timeout or a failed precondition is a real failure."""

from contextlib import contextmanager

import pytest

from fedcausal.protocol.errors import InputError


class OpenBugError(Exception):
    """Only the check of the bug itself raises it."""


def mark_open_bug(reason):
    return pytest.mark.xfail(strict=True, raises=OpenBugError, reason=reason)


def check_promise(is_kept, message):
    if not is_kept:
        raise OpenBugError(message)


@contextmanager
def expect_input_error():
    try:
        yield
    except InputError:
        return
    raise OpenBugError("no InputError was raised")


@contextmanager
def forbid_input_error(expected_text):
    """An InputError without `expected_text` has another cause than the bug, and propagates."""
    try:
        yield
    except InputError as error:
        check_promise(expected_text not in str(error), str(error))
        raise
