"""`site check` ignores SIGTERM while a PostgreSQL query waits. The control's query does not wait."""

import subprocess
import time

from database_harness import run_script


def reproduce_bug(site, is_control):
    site.write_file("variables.csv", "name,type\nage,continuous\nsbp,continuous\n")
    site.write_file("query.sql", f"SELECT 60 AS age FROM pg_sleep({0 if is_control else 100})")
    options = ["--sql", "query.sql", "--database", site.create_postgresql_database([])]
    command = [site.executable, "site", "check", "site", "--dictionary", "variables.csv", *options]
    with subprocess.Popen(command, cwd=site.directory, stdout=subprocess.DEVNULL) as process:
        time.sleep(10)
        process.terminate()
        try:
            process.wait(20)
        except subprocess.TimeoutExpired:
            process.kill()
            return ["the command still runs 20 s after SIGTERM"]
    return []


run_script(reproduce_bug)
