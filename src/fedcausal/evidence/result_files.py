"""Keeps a command that fills an output directory from replacing a user's own file of the same name."""

import re
from pathlib import Path

from fedcausal.protocol.errors import InputError

_HEAD_SIZE = 4096
# By path in the directory: how the file starts in every release. A truncated copy still matches.
_SIGNATURES = {
    "graph.json": rb'.*"roster_version"',
    "report.html": rb'.*http-equiv="Content-Security-Policy" content="default-src \'none\';',
    "evidence.zip": rb"PK\x03\x04.{26}graph\.json",
    "verifier/requirements.txt": rb"# For Python ",
}


def check_result_files(directory: Path) -> None:
    """Raise InputError if writing results to `directory` would destroy a file of another program."""
    for name, signature in _SIGNATURES.items():
        if not (path := directory / name).is_file():
            continue
        try:
            with path.open("rb") as file:
                head = file.read(_HEAD_SIZE)
        except OSError as error:
            raise InputError(f"cannot read {path}: {error.strerror}") from error
        # A crash can leave a copy empty, or filled with zeros.
        if any(head) and not re.match(signature, head, re.DOTALL):
            raise InputError(
                f"{path} is not a result of fedcausal, so it is not overwritten; move it, or choose another "
                "output directory"
            )
