"""The file of `--sql --save-export` is read without the query's mapping file, so it gives other values.

--omop writes the mapping file beside its saved export. The control has no conversion.
"""

from database_harness import HarnessError, run_script


def reproduce_bug(site, is_control):
    site.write_file("variables.csv", "name,type\nsbp,continuous\ncreatinine,continuous\n")
    columns = "i AS mrn, 100 + 50 * random() AS sbp, 0.5 + random() AS creatinine"
    url = site.create_duckdb_database([f"CREATE TABLE lab AS SELECT {columns} FROM range(3000) AS t(i)"])
    conversion = "" if is_control else "[variables.creatinine]\nscale = 88.4\n"
    site.write_file("query.mapping.toml", f'patient_id = "mrn"\n{conversion}')
    direct = site.check_query(url, "SELECT * FROM lab", "--save-export", "north.parquet")
    if direct.exit_code:
        raise HarnessError(direct.stderr)
    saved = site.check_source("north.parquet")
    if saved.columns == direct.columns:
        return []
    return [
        f"the saved export has {saved.columns.get('creatinine')}, the query {direct.columns['creatinine']}"
    ]


run_script(reproduce_bug)
