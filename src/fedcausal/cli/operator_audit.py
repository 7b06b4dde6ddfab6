"""The command that lists and verifies the audit trail."""

import datetime
import time
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Literal

import typer

from fedcausal.cli.analyst_options import JsonOption
from fedcausal.cli.analyst_output import format_time, print_json, print_line, print_table, print_warning
from fedcausal.cli.durations import format_utc_time, parse_duration
from fedcausal.cli.operator_options import AuditorCredential
from fedcausal.protocol.errors import InputError

if TYPE_CHECKING:
    from fedcausal.coordinator.audit.report import AuditRecord, ChainHead

_TIME_HELP = "A duration before now, such as 12h, or a time such as 2027-01-31 or 2027-01-31T08:00, in UTC."


def audit_command(
    credential: AuditorCredential,
    since: Annotated[str, typer.Option(help=_TIME_HELP)] = "7d",
    until: Annotated[str | None, typer.Option(help=_TIME_HELP, show_default="now")] = None,
    identity: Annotated[str | None, typer.Option(help="List only this identity's requests.")] = None,
    path: Annotated[str, typer.Option(help="List only the requests whose path contains this text.")] = "",
    outcome: Annotated[
        Literal["applied", "served", "refused", "failed"] | None,
        typer.Option(help="List only the requests with this outcome."),
    ] = None,
    checkpoint: Annotated[
        Path | None,
        typer.Option(help="Check that the trail extends the chain heads in this file, and update the file."),
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """List who did or read what, on all replicas. The exit code is 1 if the trail is altered or has a gap."""
    import msgspec

    from fedcausal.coordinator.audit.report import fetch_trail, find_problems, list_records
    from fedcausal.protocol.files import write_output
    from fedcausal.transport.connection import open_connection

    start_time = _parse_time(since, "--since")
    end_time = float("inf") if until is None else _parse_time(until, "--until")
    if end_time <= start_time:
        raise InputError(f"--until {until!r} must be later than --since {since!r}")
    known_heads = _read_checkpoint(checkpoint) if checkpoint else {}
    trail = fetch_trail(open_connection(credential), start_time)
    problems = find_problems(trail, known_heads)
    records = list_records(
        trail,
        lambda record: (
            record.time < end_time
            and identity in (None, record.identity)
            and outcome in (None, record.outcome)
            and path in record.path
        ),
    )
    if as_json:
        print_json(
            {
                "records": records,
                "problems": problems,
                "deleted_until": trail.deleted_until,
                "unavailable_replicas": trail.errors,
            }
        )
    else:
        print_table(
            ["Time (UTC)", "Identity", "Address", "Outcome", "Request", "Detail"], map(_format_row, records)
        )
        verdict = "are NOT intact" if problems else "are intact"
        print_line(f"{len(records)} records since {format_time(start_time)}. The hash chains {verdict}.")
    for replica_id, error in sorted(trail.errors.items()):
        print_warning(f"the entries of {replica_id} are those that the others have copied: {error}")
    for category, deleted_until in sorted(trail.deleted_until.items()):
        if deleted_until >= start_time:
            print_warning(f"the quota has deleted the {category} entries up to {format_time(deleted_until)}")
    for problem in problems:
        print_line(f"Problem: {problem}", "red", stderr=True)
    if checkpoint and not problems:
        write_output(checkpoint, msgspec.json.format(msgspec.json.encode(known_heads | trail.list_heads())))
    raise typer.Exit(int(bool(problems)))


def _parse_time(text: str, option_name: str) -> float:
    try:
        if text[-1:] in "smhd":
            return max(0.0, time.time() - parse_duration(text, option_name))
        moment = datetime.datetime.fromisoformat(text)
    except ValueError:
        raise InputError(
            f"{option_name} {text!r} is neither a duration such as 12h nor a time such as 2027-01-31T08:00"
        ) from None
    return max(0.0, moment.replace(tzinfo=moment.tzinfo or datetime.UTC).timestamp())


def _read_checkpoint(path: Path) -> dict[str, "ChainHead"]:
    import msgspec

    from fedcausal.coordinator.audit.report import ChainHead
    from fedcausal.protocol.files import read_input

    try:
        return msgspec.json.decode(read_input(path), type=dict[str, ChainHead]) if path.exists() else {}
    except (OSError, msgspec.DecodeError) as error:
        raise InputError(f"cannot read the audit checkpoint {path}: {error}") from error


def _format_row(record: "AuditRecord") -> tuple[str, ...]:
    return (
        format_utc_time(record.time),
        record.identity or "(unknown)",
        record.address or "(several)",
        f"{record.outcome} {record.status or ''}",
        f"{record.method} {record.path}" if record.method else f"{record.count} requests over the rate limit",
        record.detail,
    )
