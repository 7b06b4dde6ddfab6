"""Reads the manual's pages, and runs their code blocks as a user would type them."""

import contextlib
import os
import re
import shlex
import subprocess
import sys
import time
from pathlib import Path

REPOSITORY = Path(__file__).parents[2]
PAGES = ["README.md", *sorted(f"docs/{path.name}" for path in (REPOSITORY / "docs").glob("*.md"))]

# Installation, system administration, and the project's own tests and benchmarks.
_SKIPPED_COMMAND = re.compile(r"#|(sudo|uv|pip|python|pytest|env|taskset) ")
_DEFINITION = re.compile(r"export |\w+=|\w+\(\) ")
_SERVICE = re.compile(r"fedcausal (site serve|coordinator serve|cluster up|compute (scheduler|worker)) ")


def read_page(page):
    return (REPOSITORY / page).read_text(encoding="utf-8")


def list_blocks(page, language):
    return re.findall(rf"^```{language}\n(.*?)^```", read_page(page), re.DOTALL | re.MULTILINE)


def list_lines(page):
    """Return the logical lines of the page's shell blocks, other than those that reproduce a benchmark."""
    script = "".join(block for block in list_blocks(page, "sh") if "benchmarks" not in block)
    return [line for line in script.replace("\\\n", "").splitlines() if line]


def list_commands(page):
    return [line for line in list_lines(page) if not _SKIPPED_COMMAND.match(line)]


def wait_until(condition, timeout=300):
    deadline = time.monotonic() + timeout
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.2)


class Terminal(contextlib.ExitStack):
    """A shell session in `directory`. A service runs in the background until the session ends."""

    def __init__(self, directory, replacements=()):
        super().__init__()
        self.directory = directory
        self._replacements = dict(replacements)
        self._definitions = []
        self._environment = os.environ | {"NO_PROXY": "*", "no_proxy": "*"}

    def run_page(self, page, actions=()):
        """Return the commands' output. An action runs after the line that starts with its key."""
        pending_actions, outputs = dict(actions), []
        for line in list_lines(page):
            if not _SKIPPED_COMMAND.match(line):
                outputs.append(self.run_command(line))
            for prefix in [prefix for prefix in pending_actions if line.startswith(prefix)]:
                pending_actions.pop(prefix)()
        assert not pending_actions, f"{page} has no line that starts with {list(pending_actions)}"
        for block in list_blocks(page, "python"):
            outputs.append(self.run_command(shlex.join([sys.executable, "-c", block])))
        return "".join(outputs)

    def run_command(self, line):
        if _DEFINITION.match(line):
            self._definitions.append(line)
            return ""
        if _SERVICE.match(line):
            self.start_service(line)
            return ""
        result = self.try_command(line)
        assert result.returncode == 0, f"{line}\n{result.stdout}{result.stderr}"
        return result.stdout

    def try_command(self, line):
        """Every prompt is answered with yes."""
        return subprocess.run(
            self._build_arguments(line),
            cwd=self.directory,
            env=self._environment,
            input="y\n",
            capture_output=True,
            encoding="utf-8",
        )

    def start_service(self, line):
        arguments = self._build_arguments(line, "exec")
        process = self.enter_context(subprocess.Popen(arguments, cwd=self.directory, env=self._environment))
        self.callback(process.terminate)
        return process

    def _build_arguments(self, line, prefix=""):
        command = f'fedcausal() {{ {prefix} {shlex.quote(sys.executable)} -m fedcausal.cli.main "$@"; }}'
        script = "\n".join([*self._definitions, line])
        for old, new in self._replacements.items():
            script = script.replace(old, new)
        return ["bash", "-e", "-o", "pipefail", "-c", f"{command}\n{script}"]
