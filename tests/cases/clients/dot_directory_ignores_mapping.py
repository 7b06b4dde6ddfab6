"""An export's directory that is named as "." is read without the mapping file beside it.

The control runs in the same directory, and names it as "../north".
"""

import json
import subprocess

import numpy as np
from database_harness import COMMAND_TIMEOUT, HarnessError, run_script


def check_directory(site, name):
    arguments = "site", "check", "../site", name, "--dictionary", "../variables.csv", "--json"
    return subprocess.run(
        [site.executable, *arguments],
        cwd=site.directory / "north",
        capture_output=True,
        text=True,
        timeout=COMMAND_TIMEOUT,
    )


def reproduce_bug(site, is_control):
    name, violations = "../north" if is_control else ".", []
    site.write_file("variables.csv", "name,type\nage,continuous\ncreatinine,continuous\n")
    (site.directory / "north").mkdir()
    rows = np.random.default_rng(0).uniform((20, 0.5), (90, 2), (3000, 2))
    site.write_file("north/part.csv", "age,creatinine\n" + "".join(f"{a:.1f},{b:.2f}\n" for a, b in rows))
    site.write_file("north.mapping.toml", "[variables.creatinine]\nscale = 88.4\n")
    result = check_directory(site, name)
    if result.returncode:
        raise HarnessError(f"site check exited with {result.returncode}: {result.stderr}")
    columns = {item["name"]: item["exact"] for item in json.loads(result.stdout)["variables"]}
    if (maximum := columns["creatinine"]["maximum"]) < 100:
        violations.append(f"the largest creatinine is {maximum:g}; expected 176.8")
    return violations


run_script(reproduce_bug)
