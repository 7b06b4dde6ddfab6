"""`fedcausal site status` and `detach-secret`."""

import typer

from fedcausal.cli.analyst_options import JsonOption
from fedcausal.cli.analyst_output import print_json, print_line
from fedcausal.cli.site_recovery import OPTIONAL_STEP_TIMEOUT, SiteArgument


def show_status(site_directory: SiteArgument, as_json: JsonOption = False) -> None:
    """Say what the steward has to do next. Exits with 1 if a search can lack the site until then."""
    from fedcausal.site.status import build_site_report
    from fedcausal.site.storage.directory import SiteDirectory

    report = build_site_report(SiteDirectory(site_directory), OPTIONAL_STEP_TIMEOUT)
    has_required_step = any(step.is_required for step in report.steps)
    if as_json:
        print_json(report)
    else:
        spending = "" if report.spent_rho is None else f" It has spent rho {report.spent_rho:.4g}."
        print_line(
            f"Site {report.site} is {'serving' if report.is_serving else 'not serving'}.{spending}", "bold"
        )
        if not has_required_step:
            print_line("Nothing needs to be done now.")
        for step in report.steps:
            print_line(step.cause, "yellow" if step.is_required else None)
            if step.command:
                print_line(f"  {'Next' if step.is_required else 'Optional'}: {step.command}")
    raise typer.Exit(int(has_required_step))


def detach_secret(site_directory: SiteArgument) -> None:
    """Delete the secret from the directory, and read it from the systemd credential fedcausal-secret."""
    from fedcausal.site.storage.directory import SiteDirectory

    SiteDirectory(site_directory).detach_secret()
    print_line(
        f"{site_directory} no longer holds the secret. The service and each command need the credential."
    )
