"""`fedcausal effect`, `adjust` and `fits`."""

import sys
from collections.abc import Callable
from typing import TYPE_CHECKING, Annotated, Any, Literal

import typer

from fedcausal.cli.analyst_evidence import GivenOption, GraphOption
from fedcausal.cli.analyst_options import CredentialOption, JsonOption, split_names
from fedcausal.cli.analyst_output import format_time, print_json, print_line, print_table
from fedcausal.protocol.errors import InputError

if TYPE_CHECKING:
    from fedcausal.cli.analyst_source import ClusterSource, FileSource
    from fedcausal.effects.fit_messages import EffectRequest, FitStatus
    from fedcausal.effects.results import Effect

_FIT_PANEL = "Fitting a model"


def _declare_fit_option(help_text: str, *names: str, **limits: Any) -> Any:
    return typer.Option(*names, help=help_text, rich_help_panel=_FIT_PANEL, **limits)


ExposureArgument = Annotated[str, typer.Argument(help="The possible cause, such as a drug.")]
OutcomeArgument = Annotated[str, typer.Argument(help="The variable that it may affect.")]
FitOption = Annotated[
    bool, _declare_fit_option("Fit the model at the sites, for part of their yearly allowance.", "--fit")
]
ShareOption = Annotated[
    float | None,
    _declare_fit_option(
        "The share of the yearly allowance to spend. By default, the least that gives a narrow interval.",
        min=0.001,
        max=1,
    ),
]
EstimateOption = Annotated[bool, _declare_fit_option("Show the price of --fit, and stop.", "--estimate")]
YesOption = Annotated[bool, _declare_fit_option("In a terminal, do not ask to confirm the price.", "--yes")]


def estimate_effects_command(
    exposure: ExposureArgument,
    outcome: OutcomeArgument,
    given: GivenOption = None,
    measure: Annotated[
        Literal["odds-ratio", "risk-ratio", "risk-difference"] | None,
        typer.Option(help="For a discrete outcome. By default, the outcome's type selects the measure."),
    ] = None,
    by: Annotated[str, typer.Option(help="Give the effect in each level of this variable.")] = "",
    negative_controls: Annotated[
        list[str] | None, typer.Option(help="Outcomes that the exposure cannot affect, separated by commas.")
    ] = None,
    fit: FitOption = False,
    share: ShareOption = None,
    is_estimate: EstimateOption = False,
    is_confirmed: YesOption = False,
    graph: GraphOption = "latest",
    credential: CredentialOption = None,
    as_json: JsonOption = False,
) -> None:
    """Estimate an effect, by site and combined. Without --fit, this costs no budget."""
    from fedcausal.cli.analyst_explanation import print_effects
    from fedcausal.cli.analyst_source import open_source
    from fedcausal.effects.fit_messages import build_effect_request

    _check_fit_options(fit or is_estimate, share)
    given, controls = (split_names(",".join(names or [])) for names in (given, negative_controls))
    request = build_effect_request(exposure, outcome, given, measure, by, controls)
    source = open_source(graph, credential)
    if fit or is_estimate:
        effects = _run_fit(source, request, share, is_estimate, is_confirmed, as_json)
    else:
        effects = source.estimate_effects(request)
    print_json(effects) if as_json else print_effects(effects)


def adjust_command(
    exposure: ExposureArgument,
    outcome: OutcomeArgument,
    assumes_no_hidden_confounding: Annotated[
        bool,
        typer.Option(
            "--assume-no-hidden-confounding",
            help="Take the set from the tiers, assuming that the earlier ones hold every common cause.",
        ),
    ] = False,
    fit: FitOption = False,
    share: ShareOption = None,
    is_estimate: EstimateOption = False,
    is_confirmed: YesOption = False,
    graph: GraphOption = "latest",
    credential: CredentialOption = None,
    as_json: JsonOption = False,
) -> None:
    """Say whether the graph identifies a total effect, and give a valid adjustment set that sites hold."""
    from msgspec.structs import replace

    from fedcausal.cli.analyst_explanation import print_adjustment
    from fedcausal.cli.analyst_source import open_source
    from fedcausal.effects.fit_messages import EffectRequest

    _check_fit_options(fit or is_estimate, share)
    source = open_source(graph, credential)
    if fit or is_estimate:
        # The set and its fit must be of one graph, even if 'latest' changes.
        _ = source.document
    adjustment = source.find_adjustment(exposure, outcome, assumes_no_hidden_confounding)
    if fit or is_estimate:
        if adjustment.status != "identified":
            raise InputError(f"there is no set to fit: {' '.join(adjustment.sentences[:2])}")
        request = EffectRequest(exposure, outcome, adjustment.given)
        effects = tuple(_run_fit(source, request, share, is_estimate, is_confirmed, as_json))
        sentences = tuple(item for item in adjustment.sentences if item != adjustment.refusal_sentence)
        adjustment = replace(adjustment, effects=effects, sentences=sentences)
    print_json(adjustment) if as_json else print_adjustment(adjustment)


def list_fits_command(credential: CredentialOption = None, as_json: JsonOption = False) -> None:
    """List the cluster's fits, newest first, with what each took of the yearly allowance."""
    from fedcausal.client import Client
    from fedcausal.graph.phrases import join_some_names

    fits = Client(credential).list_fits()
    if as_json:
        return print_json(fits)
    print_table(
        ("Fit", "Submitted", "By", "State", "Share", "Effect", "Given"),
        (
            (
                fit.fit_id,
                format_time(fit.submitted_at or 0),
                fit.submitted_by,
                f"{fit.state}: {fit.detail}" if fit.detail else fit.state,
                f"{fit.share:.1%}",
                fit.title,
                join_some_names(fit.question.given) if fit.question.given else "",
            )
            for fit in fits
        ),
    )


def parse_fit_options(values: list[str]) -> list["EffectRequest"]:
    """Each value lists the exposure, the outcome and the covariates."""
    from fedcausal.effects.fit_messages import build_effect_request

    requests = []
    for value in values:
        if len(names := split_names(value)) < 2:
            raise InputError(f"--fit {value!r} must be EXPOSURE,OUTCOME, followed by any covariates")
        requests.append(build_effect_request(names[0], names[1], names[2:]))
    return requests


def create_fit_reporter() -> Callable[["FitStatus"], None]:
    """Return a callback that prints each change of a fit's round, or of the sites that it waits for."""
    shown: set[str] = set()

    def report_status(status: "FitStatus") -> None:
        line = f"Fit {status.fit_id}: round {status.round_count}"
        line += f", {status.detail}" if status.state == "waiting" else ""
        if status.is_active and line not in shown:
            shown.add(line)
            print_line(line, "dim", stderr=True)

    return report_status


def _check_fit_options(is_fit: bool, share: float | None) -> None:
    if share is not None and not is_fit:
        raise InputError("--share needs --fit or --estimate")


def _run_fit(
    source: "ClusterSource | FileSource",
    request: "EffectRequest",
    share: float | None,
    is_estimate: bool,
    is_confirmed: bool,
    as_json: bool,
) -> list["Effect"]:
    """Return the fitted effects. With `is_estimate`, exit after showing the price."""
    from msgspec.structs import replace

    from fedcausal.cli.analyst_source import ClusterSource
    from fedcausal.effects.fit_messages import FitRequest, check_fit_results

    if not isinstance(source, ClusterSource):
        raise InputError(
            f"a fit needs the sites, and {source.title} is a file. Pass --credential and a search id, "
            "or for a study on this machine use `fedcausal run --fit EXPOSURE,OUTCOME,COVARIATE,...`"
        )
    estimate = source.client.estimate_fit(FitRequest((request,), share), source.search_id)
    if is_estimate and as_json:
        print_json(estimate)
    else:
        for sentence in estimate.sentences:
            print_line(sentence, stderr=not is_estimate)
    if is_estimate:
        raise typer.Exit
    if estimate.share and not is_confirmed and sys.stdin.isatty():
        typer.confirm("Spend it?", abort=True, err=True)
    fit_request = FitRequest((request,), share, min(estimate.share, 1.0))
    check_fit_results(source.client.run_fits(fit_request, source.search_id, create_fit_reporter()))
    return source.estimate_effects(replace(request, prefers_fit=True))
