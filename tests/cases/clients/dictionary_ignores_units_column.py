"""A dictionary's column `units` is ignored, so no site's unit is checked. The control names it `unit`."""

from database_harness import run_script


def reproduce_bug(site, is_control):
    site.write_file("variables.csv", f"name,type,{'unit' if is_control else 'units'}\nhb,continuous,g/L\n")
    site.write_file("north.csv", "hb\n" + "".join(f"{100 + index / 50}\n" for index in range(3000)))
    result = site.check_source("north.csv")
    is_expected = result.record_count == 3000 if is_control else "'units' would be ignored" in result.stderr
    return [] if is_expected else [f"site check exited with {result.exit_code}: {result.stderr}"]


run_script(reproduce_bug)
