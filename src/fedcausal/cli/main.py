"""The fedcausal command. Command modules import their heavy dependencies only when a command runs."""

import gc
import io
import os
import signal
import sys
from typing import Annotated

import typer

from fedcausal.cli import (
    analyst_description,
    analyst_effects,
    analyst_evidence,
    analyst_graph,
    analyst_population,
    analyst_search,
    bill_of_materials,
    compute,
    data,
    local,
    operator,
    operator_audit,
    operator_sign_in,
    operator_webhook,
    site,
    study,
)
from fedcausal.cli.analyst_output import print_line
from fedcausal.cli.repeated_options import refuse_repeated_options
from fedcausal.cli.study_option import add_study_option
from fedcausal.protocol.errors import FedcausalError, InputError

_LOCAL_PANEL = "With all files on one machine"
_ANALYST_PANEL = "Analysts and regulators"
_DEPLOYMENT_PANEL = "Stewards and operators"

app = typer.Typer(no_args_is_help=True, add_completion=False, pretty_exceptions_enable=False)


def _print_version(is_requested: bool) -> None:
    if is_requested:
        from importlib.metadata import version

        print(f"fedcausal {version('fedcausal')}")
        raise typer.Exit


@app.callback()
def read_global_options(
    version: Annotated[
        bool, typer.Option("--version", callback=_print_version, is_eager=True, help="Print the version.")
    ] = False,
) -> None:
    """Learn one causal graph from many hospitals, without a record leaving any of them."""


app.command("demo", rich_help_panel=_LOCAL_PANEL)(local.demo_command)
app.command("simulate", rich_help_panel=_LOCAL_PANEL)(data.simulate_command)
app.command("run", rich_help_panel=_LOCAL_PANEL)(local.run_command)
app.command("reference", rich_help_panel=_LOCAL_PANEL)(local.reference_command)
app.add_typer(analyst_search.search_app, name="search", rich_help_panel=_ANALYST_PANEL)
app.add_typer(analyst_population.population_app, name="population", rich_help_panel=_ANALYST_PANEL)
app.add_typer(analyst_graph.graph_app, name="graph", rich_help_panel=_ANALYST_PANEL)
app.command("describe", rich_help_panel=_ANALYST_PANEL)(analyst_description.describe_command)
app.command("explain", rich_help_panel=_ANALYST_PANEL)(analyst_evidence.explain_command)
app.command("test", rich_help_panel=_ANALYST_PANEL)(analyst_evidence.decide_test_command)
app.command("effect", rich_help_panel=_ANALYST_PANEL)(analyst_effects.estimate_effects_command)
app.command("adjust", rich_help_panel=_ANALYST_PANEL)(analyst_effects.adjust_command)
app.command("fits", rich_help_panel=_ANALYST_PANEL)(analyst_effects.list_fits_command)
app.command("dossier", rich_help_panel=_ANALYST_PANEL)(analyst_evidence.write_dossier_command)
app.command("verify", rich_help_panel=_ANALYST_PANEL)(analyst_evidence.verify_command)
app.add_typer(site.site_app, name="site", rich_help_panel=_DEPLOYMENT_PANEL)
app.add_typer(data.dictionary_app, name="dictionary", rich_help_panel=_DEPLOYMENT_PANEL)
operator.cluster_app.command("audit")(operator_audit.audit_command)
operator.cluster_app.command("set-oidc")(operator_sign_in.set_oidc_command)
operator.cluster_app.command("unset-oidc")(operator_sign_in.unset_oidc_command)
operator.cluster_app.command("up")(local.cluster_up_command)
operator.cluster_app.command("set-webhook")(operator_webhook.set_webhook_command)
operator.cluster_app.command("webhook")(operator_webhook.show_webhook_command)
operator.cluster_app.command("delete-webhook")(operator_webhook.delete_webhook_command)
app.add_typer(operator.cluster_app, name="cluster", rich_help_panel=_DEPLOYMENT_PANEL)
app.add_typer(operator.coordinator_app, name="coordinator", rich_help_panel=_DEPLOYMENT_PANEL)
app.add_typer(compute.compute_app, name="compute", rich_help_panel=_DEPLOYMENT_PANEL)
app.command("sbom", rich_help_panel=_DEPLOYMENT_PANEL)(bill_of_materials.write_sbom_command)
app.add_typer(study.study_app, name="study", rich_help_panel=_DEPLOYMENT_PANEL)
for group in (app, analyst_search.search_app, analyst_population.population_app, analyst_graph.graph_app):
    add_study_option(group)
add_study_option(operator.cluster_app, ("status", "invite", "set-dictionary", "confirm-consent", "archive"))
add_study_option(
    site.site_app, ("check", "snapshot", "approve", "replace", "retract", "withdraw", "recover", "status")
)
refuse_repeated_options(app)


def main() -> None:
    """The entry point. It changes the whole process; a caller with other work uses `run_app`."""
    # Commands run their own threads. Those of BLAS only spin on the small matrices that are left to it.
    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    # An ignored SIGCHLD is inherited. `multiprocessing` then takes every child for alive, and waits for ever.
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)
    try:
        run_app()
    finally:
        # The collections at the interpreter's exit would scan every object several times.
        gc.freeze()


def run_app() -> None:
    # These unwind like Ctrl-C, so that child processes and temporary copies of records are removed.
    for signal_number in (signal.SIGTERM, signal.SIGHUP):
        if signal.getsignal(signal_number) != signal.SIG_IGN:
            signal.signal(signal_number, lambda number, frame: sys.exit(128 + number))
    # A name that the terminal's encoding lacks is escaped, as on standard error.
    if isinstance(sys.stdout, io.TextIOWrapper):
        sys.stdout.reconfigure(errors="backslashreplace")
    try:
        app(prog_name="fedcausal")
    except (FedcausalError, OSError) as error:
        for line in f"Error: {error}".splitlines():
            print_line(line, "red", stderr=True)
        sys.exit(error.exit_code if isinstance(error, FedcausalError) else InputError.exit_code)


if __name__ == "__main__":
    main()
