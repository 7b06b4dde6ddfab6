"""A BIT of DuckDB is read as its storage bytes, and gets the catch-all level. The control casts it."""

from database_harness import run_script


def reproduce_bug(site, is_control):
    site.write_file("variables.csv", "name,type\nsbp,continuous\nflag,binary\n")
    site.write_file("query.mapping.toml", 'variables.flag.prefixes = { "01" = 1, "" = 0 }')
    bits = "CAST(CASE WHEN i % 3 = 0 THEN '01000001' ELSE '00110000' END AS BIT)"
    column = f"CAST({bits} AS TEXT)" if is_control else bits
    sql = f"SELECT 100 + i / 50 AS sbp, {column} AS flag FROM range(3000) AS series(i)"
    result = site.check_query(site.create_duckdb_database(["SELECT 1"]), sql)
    if result.is_refused and "unsupported bit" in result.stderr and not is_control:
        return []
    counts = result.columns["flag"]["level_counts"] if result.columns else result.stderr
    return (
        [] if counts == [2000, 1000] else [f"flag has {counts}; expected [2000, 1000] or a refusal by name"]
    )


run_script(reproduce_bug)
