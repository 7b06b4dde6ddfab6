"""A text export with CRLF line ends is read only up to a multiple of 4 MiB, if a read ends between CR and LF.

With CR CR LF, which Python's `csv` writes on Windows without newline="", the later rows are lost silently.
With CRLF, the file is refused for an unclosed quote that it does not have. Lines of 397 bytes always trigger
it, and lines of a varying length do once in about that many blocks. The control has LF.
"""

import numpy as np
from database_harness import run_script

ROW_COUNT, LINE_SIZE = 40_000, 397


def reproduce_bug(site, is_control):
    site.write_file("variables.csv", "name,type\nage,continuous\nsbp,continuous\n")
    values = np.random.default_rng(0).normal([60, 130], [10, 15], (ROW_COUNT, 2))
    violations = []
    for line_end in ["\n"] if is_control else ["\r\r\n", "\r\n"]:
        lines = (f"{age:.2f},{sbp:.2f},".ljust(LINE_SIZE - len(line_end), "x") for age, sbp in values)
        content = "".join(line + line_end for line in ("age,sbp,note", *lines))
        (site.directory / "north.csv").write_bytes(content.encode())
        result = site.check_source("north.csv")
        if result.record_count != ROW_COUNT:
            outcome = result.stderr.splitlines()[-1] if result.exit_code else f"{result.record_count} records"
            violations.append(f"{ROW_COUNT} rows that end with {line_end!r} gave {outcome}")
    return violations


run_script(reproduce_bug)
