"""The options of `site check` and `site snapshot` that read a database in place of a file."""

from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import astuple, dataclass
from datetime import date, datetime
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from fedcausal.cli.analyst_output import print_line, print_warning
from fedcausal.protocol.errors import InputError

if TYPE_CHECKING:
    from fedcausal.ingest.mapping.mapping_file import SiteMapping
    from fedcausal.ingest.omop.query import TableLocations
    from fedcausal.ingest.sources.query_source import QuerySource
    from fedcausal.ingest.sources.source import MappedSource
    from fedcausal.protocol.dictionary import Dictionary

_PANEL = "Databases"
_URL_HELP = "a postgresql:// URL without a password, or a DuckDB file"


def _declare_option(name: str, metavar: str | None, text: str) -> typer.models.OptionInfo:
    return typer.Option(name, metavar=metavar, help=text, rich_help_panel=_PANEL)


OmopOption = Annotated[
    str | None, _declare_option("--omop", "URL", f"Run the study file DATA on this database: {_URL_HELP}.")
]
SchemaOption = Annotated[str | None, _declare_option("--schema", "NAME", "The schema of the OMOP tables.")]
VocabularySchemaOption = Annotated[
    str | None, _declare_option("--vocabulary-schema", "NAME", "By default that of --schema.")
]
CohortTableOption = Annotated[
    str | None, _declare_option("--cohort-table", "SCHEMA.TABLE", "By default the table cohort in --schema.")
]
CutoffDateOption = Annotated[
    datetime | None,
    typer.Option(
        "--cutoff-date",
        formats=["%Y-%m-%d"],
        help="The last day of any record and follow-up. By default cdm_source.source_release_date.",
        rich_help_panel=_PANEL,
    ),
]
PrintSqlOption = Annotated[
    bool, _declare_option("--print-sql", None, "Only print the query of the study file. It reads no record.")
]
SqlOption = Annotated[
    Path | None, _declare_option("--sql", "FILE", "In place of DATA: a query with one row for each patient.")
]
DatabaseOption = Annotated[str | None, _declare_option("--database", "URL", f"For --sql: {_URL_HELP}.")]
SaveExportOption = Annotated[
    Path | None, _declare_option("--save-export", "FILE", "Keep the result as a new .parquet, for recovery.")
]


@dataclass(frozen=True)
class OmopOptions:
    url: str | None
    schema: str | None
    vocabulary_schema: str | None
    cohort_table: str | None
    cutoff_time: datetime | None
    should_print_sql: bool

    def __post_init__(self) -> None:
        if self.url is None and any(astuple(self)):
            raise InputError(
                "--schema, --vocabulary-schema, --cohort-table, --cutoff-date and --print-sql need --omop"
            )

    @property
    def cutoff_date(self) -> date | None:
        return self.cutoff_time.date() if self.cutoff_time else None

    def build_locations(self) -> "TableLocations":
        from fedcausal.ingest.omop.query import TableLocations

        return TableLocations(self.schema, self.vocabulary_schema, self.cohort_table)


@dataclass(frozen=True)
class SourceOptions:
    """The arguments that select the records: an export, a study file with `omop.url`, or `sql_path`."""

    data: Path | None
    omop: OmopOptions
    sql_path: Path | None
    database_url: str | None
    export_path: Path | None

    def __post_init__(self) -> None:
        if (self.sql_path is None) != (self.database_url is None) or (self.sql_path and self.data):
            raise InputError("--sql and --database go together, in place of DATA")
        if self.omop.url is not None and self.data is None:
            raise InputError("--omop needs the study file as DATA, as in `study.toml --omop URL`")
        url = self.database_url if self.omop.url is None else self.omop.url
        if url is not None:
            from fedcausal.ingest.sources.database import find_dialect

            find_dialect(url)
        if path := self.export_path:
            if url is None:
                raise InputError("--save-export needs --omop or --sql")
            if path.suffix != ".parquet" or path.exists() or not path.parent.is_dir():
                raise InputError(f"--save-export needs a new .parquet file in an existing directory: {path}")

    @property
    def path(self) -> Path | None:
        """The export, the study file or the query."""
        return self.data or self.sql_path


def print_study_sql(options: SourceOptions) -> None:
    """It connects only to read the default cut-off date."""
    from fedcausal.ingest.omop.extract import read_cutoff_date
    from fedcausal.ingest.omop.query import compile_study
    from fedcausal.ingest.omop.study_dictionary import build_study_dictionary
    from fedcausal.ingest.omop.study_file import read_study
    from fedcausal.ingest.sources.database import connect_database, find_dialect
    from fedcausal.protocol.extraction import describe_study_file

    assert options.data and options.omop.url
    study, locations = read_study(options.data), options.omop.build_locations()
    digest = build_study_dictionary(study, options.data).study_digest
    if (cutoff_date := options.omop.cutoff_date) is None:
        with connect_database(options.omop.url) as database:
            cutoff_date = read_cutoff_date(database, locations)
    sql = compile_study(study, cutoff_date, locations, find_dialect(options.omop.url))
    header = (
        f"-- Compiled from {describe_study_file(digest)}. There is a row for each patient and variable\n"
        "-- with a record. The value of variable_index -1 is the days of observation after the index date."
    )
    typer.echo(f"{header}\n{sql};".encode())


def run_sql_file(
    options: SourceOptions, dictionary: "Dictionary", mapping: "SiteMapping", mapping_path: Path | None
) -> "QuerySource":
    from fedcausal.ingest.sources.database import connect_database
    from fedcausal.ingest.sources.query_source import QuerySource
    from fedcausal.protocol.files import read_input

    assert options.sql_path and options.database_url
    try:
        sql = read_input(options.sql_path).decode("utf-8-sig")
    except UnicodeError as error:
        raise InputError(f"{options.sql_path} is not UTF-8 text") from error
    content = mapping_path.read_bytes() if mapping_path else b""
    with (
        _save_mapping(options.export_path, dictionary, mapping, content),
        connect_database(options.database_url) as database,
    ):
        query = database.select_single_statement(sql, str(options.sql_path))
        with database.run_query(query) as batches:
            return QuerySource(options.sql_path, batches, options.export_path)


@contextmanager
def _save_mapping(
    export_path: Path | None, dictionary: "Dictionary", mapping: "SiteMapping", content: bytes
) -> Iterator[Path | None]:
    """Let `export_path` be read with `mapping`, whose file has `content`. Yield the path of that copy."""
    from fedcausal.ingest.mapping.mapping_file import get_mapping_path, read_mapping
    from fedcausal.protocol.files import write_atomically

    path = get_mapping_path(export_path) if export_path else None
    if path and path.exists() and read_mapping(path, dictionary) != mapping:
        raise InputError(
            f"{path} belongs to another export, and would apply to {export_path}; "
            "give --save-export another name"
        )
    yield path
    if path and content and not path.exists():
        write_atomically(path, content)


def open_omop_source(
    options: SourceOptions, dictionary: "Dictionary", mapping_path: Path | None
) -> tuple["MappedSource", Path | None]:
    """Also return the mapping file with which a recovery can read the saved export."""
    from fedcausal.ingest.mapping.mapping_file import get_mapping_path
    from fedcausal.ingest.omop.extract import extract_study
    from fedcausal.ingest.omop.study_dictionary import PATIENT_ID_COLUMN, check_study
    from fedcausal.ingest.omop.study_file import read_study
    from fedcausal.ingest.sources.database import connect_database
    from fedcausal.ingest.sources.source import map_source
    from fedcausal.protocol.extraction import describe_extraction

    assert options.data and options.omop.url
    study, cutoff_date = read_study(options.data), options.omop.cutoff_date
    check_study(study, options.data, dictionary)
    if options.omop.cohort_table and study.cohort.index:
        raise InputError(f"{options.data} defines an index event, so --cohort-table would be ignored")
    if mapping_path is None and get_mapping_path(options.data).exists():
        mapping_path = get_mapping_path(options.data)
    mapping = _read_omop_mapping(mapping_path, dictionary)
    content = mapping_path.read_bytes() if mapping_path else f'patient_id = "{PATIENT_ID_COLUMN}"\n'.encode()
    with (
        _save_mapping(options.export_path, dictionary, mapping, content) as saved_path,
        connect_database(options.omop.url) as database,
    ):
        locations = options.omop.build_locations()
        export = extract_study(database, study, options.data, locations, cutoff_date, options.export_path)
    mapping_path = mapping_path or saved_path
    assert export.source.provenance.extraction
    print_line(f"Extracted with {describe_extraction(export.source.provenance.extraction)}.", stderr=True)
    for warning in export.warnings:
        print_warning(warning)
    return map_source(export.source, dictionary, mapping), mapping_path


def _read_omop_mapping(path: Path | None, dictionary: "Dictionary") -> "SiteMapping":
    """The site signs that the study file defines its values, so no mapping may convert or exchange them."""
    from fedcausal.ingest.mapping.mapping_file import SiteMapping, VariableMapping, read_mapping
    from fedcausal.ingest.omop.study_dictionary import PATIENT_ID_COLUMN

    mapping = read_mapping(path, dictionary) if path else SiteMapping(PATIENT_ID_COLUMN)
    variables = {
        name: VariableMapping(missing=item.missing, valid=item.valid, out_of_bounds=item.out_of_bounds)
        for name, item in mapping.variables.items()
    }
    if mapping != SiteMapping(
        PATIENT_ID_COLUMN, missing=mapping.missing, out_of_bounds=mapping.out_of_bounds, variables=variables
    ):
        raise InputError(
            f'with --omop, {path} must have patient_id = "{PATIENT_ID_COLUMN}", and otherwise only missing, '
            "valid and out_of_bounds"
        )
    return mapping
