"""A study file accepts no spelling of a cut point for `index_date`, so no population can select a period.

The control declares a cut point for `age`.
"""

from database_harness import run_script

STUDY = """[cohort]
index = {{ domain = "drug", concepts = [100] }}
[variables.female]
aggregate = "demographic"
domain = "gender"
concepts = [8532]
[variables.entry]
aggregate = "{aggregate}"
cut_points = [{cut_point}]
"""


def reproduce_bug(site, is_control):
    aggregate, spellings = (
        ("age", ["65"]) if is_control else ("index_date", ['"2020-03-01"', "2020-03-01", "18322"])
    )
    errors = []
    for cut_point in spellings:
        site.write_file("study.toml", STUDY.format(aggregate=aggregate, cut_point=cut_point))
        result = site.run_command("dictionary", "draft", "study.toml")
        if result.returncode == 0 and ("65" if is_control else "2020-03-01") in result.stdout:
            return []
        errors.append(f"cut_points = [{cut_point}] gives {result.stderr.strip()}")
    return errors


run_script(reproduce_bug)
