"""The manual names only files, headings, commands and options that exist."""

import re

import pytest
from typer.main import get_command

from fedcausal.cli.main import app
from tests.support.manual import PAGES, REPOSITORY, read_page


def read_prose(page):
    return re.sub(r"^```.*?^```", "", read_page(page), flags=re.DOTALL | re.MULTILINE)


def list_anchors(page):
    headings = re.findall(r"^#+ (.*)", read_prose(page), re.MULTILINE)
    return {re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings}


@pytest.mark.parametrize("page", [*PAGES, "CHANGELOG.md"])
def test_relative_links_resolve(page):
    for link in re.findall(r"\]\((?!https?:)([^)\s]+)\)", re.sub(r"`[^`]*`", "", read_prose(page))):
        path, _, anchor = link.partition("#")
        target = (REPOSITORY / page).parent / path if path else REPOSITORY / page
        assert target.exists(), link
        assert not anchor or anchor in list_anchors(target), link


@pytest.mark.parametrize("page", PAGES)
def test_commands_in_prose_exist(page):
    root = get_command(app)
    for span in re.findall(r"`([^`]*)`", read_prose(page)):
        words = span.removeprefix("fedcausal ").split()
        if len(words) < 2 or words[0] not in root.commands:
            continue
        command = root.commands[words[0]]
        if hasattr(command, "commands") and words[1].startswith("-"):
            # A benchmark has a subcommand of the same name.
            continue
        if hasattr(command, "commands"):
            assert words[1] in command.commands, span
            command = command.commands[words[1]]
        options = {name for parameter in command.params for name in parameter.opts + parameter.secondary_opts}
        assert set(re.findall(r"--[a-z-]+", span)) <= options, span
