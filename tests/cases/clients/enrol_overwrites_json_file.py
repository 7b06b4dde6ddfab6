"""`site enrol --checkpoint` overwrites any JSON file, here the admin's credential.

The control names a new file.
"""

from database_harness import run_script


def reproduce_bug(site, is_control):
    expected = (path := site.directory / "cluster/credentials/admin.json").read_bytes()
    checkpoint = "checkpoint.json" if is_control else str(path)
    run_command = site.require_command if is_control else site.run_command
    result = run_command(
        "site", "enrol", "site", "cluster/credentials/north.json", "--checkpoint", checkpoint
    )
    return [] if path.read_bytes() == expected else [f"exit code {result.returncode}; {path.name} is lost"]


run_script(reproduce_bug)
