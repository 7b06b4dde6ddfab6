"""`--output` replaces a named pipe with a regular file, so its reader gets nothing.

The control writes to a regular file.
"""

import os

from database_harness import run_script


def reproduce_bug(site, is_control):
    site.require_command("simulate", "study", "--variables", "4", "--sites", "2", "--rows", "20000")
    site.require_command("reference", "study", "--output", "results")
    path = site.directory / "graph.csv"
    path.touch() if is_control else os.mkfifo(path)
    with open(os.open(path, os.O_RDONLY | os.O_NONBLOCK), "rb") as reader:
        site.require_command("graph", "export", "results", "--output", path.name)
        content = path.read_bytes() if is_control else reader.read()
    return [] if content.startswith(b'"source"') else [f"the reader got {content!r}"]


run_script(reproduce_bug)
