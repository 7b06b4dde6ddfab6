"""A repeated option that lists conditions or variables is refused."""

import pytest

from tests.support.commands import run_command


@pytest.mark.parametrize(
    ("command", "option"),
    [(("population", "define", "older_women"), "--where"), (("search", "submit"), "--required-variables")],
)
def test_repeated_option_is_refused(command, option, monkeypatch):
    monkeypatch.delenv("FEDCAUSAL_CREDENTIAL", raising=False)
    result = run_command(*command, option, "a", option, "b")
    assert result.exit_code == 2 and "more than once" in result.stderr
