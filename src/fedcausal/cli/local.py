"""Commands for whoever holds all the files of a study: demo, run, reference and cluster up."""

import contextlib
import time
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from fedcausal.cli.analyst_effects import create_fit_reporter, parse_fit_options
from fedcausal.cli.analyst_options import WHERE_HELP, create_output_directory, with_search_settings
from fedcausal.cli.analyst_output import print_line, print_table, print_warning
from fedcausal.cli.analyst_progress import ProgressDisplay
from fedcausal.protocol.errors import FedcausalError, InputError
from fedcausal.runtime.garbage_collection import defer_collection

if TYPE_CHECKING:
    from fedcausal.discovery.result import Progress
    from fedcausal.effects.fit_messages import EffectRequest
    from fedcausal.protocol.graph_document import GraphDocument
    from fedcausal.protocol.settings import SearchSettings
    from fedcausal.simulation.faults import Fault
    from fedcausal.simulation.local_search import LocalSearch
    from fedcausal.simulation.local_study import LocalStudy

StudyArgument = Annotated[
    Path, typer.Argument(metavar="STUDY", help="A directory with variables.csv and sites/.")
]
OutputOption = Annotated[Path, typer.Option("--output", "-o", help="The directory for the results.")]
ThreadsOption = Annotated[int | None, typer.Option(min=1, help="The number of cores to use; by default all.")]
WhereOption = Annotated[
    str | None, typer.Option(help=f"Search only this population, which --population names. {WHERE_HELP}")
]

_SEED_WARNING = "Whoever knows the seed can remove the noise, so the results are not private."


def demo_command(
    output_directory: OutputOption = Path("fedcausal-demo"),
    seed: Annotated[int, typer.Option(min=0, help="Selects the consortium and the privacy noise.")] = 0,
) -> None:
    """Simulate a consortium, search it on a local cluster, and compare the graph with the truth."""
    from fedcausal.protocol.settings import SearchSettings
    from fedcausal.simulation.synthetic.model import generate_model
    from fedcausal.simulation.synthetic.scenarios import get_scenario
    from fedcausal.simulation.synthetic.study import write_study

    study_directory = output_directory / f"study-{seed}"
    model = generate_model(get_scenario("demo"), seed)
    variable_count = len(model.dictionary.variables)
    print_line(
        f"Simulating {len(model.site_names)} hospitals and {variable_count} variables in {study_directory}"
    )
    create_output_directory(output_directory)
    write_study(study_directory, model)
    _run_study(study_directory, output_directory, SearchSettings(), seed)


@with_search_settings
def run_command(
    study_directory: StudyArgument,
    output_directory: OutputOption,
    settings: "SearchSettings",
    seed: Annotated[
        int | None,
        typer.Option(help=f"Derive the sites' secrets, and so the noise, from this number. {_SEED_WARNING}"),
    ] = None,
    fault_seed: Annotated[
        int | None, typer.Option(help="Kill, pause and restart nodes, and lose their disks, meanwhile.")
    ] = None,
    cluster_directory: Annotated[
        Path | None, typer.Option(help="Keep the nodes' state and logs in this new directory.")
    ] = None,
    fits: Annotated[
        list[str] | None,
        typer.Option(
            "--fit",
            metavar="EXPOSURE,OUTCOME[,COVARIATE...]",
            help="After the search, fit this effect at the sites. Several fits share one allowance.",
        ),
    ] = None,
    where: WhereOption = None,
    threads: ThreadsOption = None,
) -> None:
    """Search a study with 3 replicas and one process for each site, then stop them."""
    _run_study(
        study_directory,
        output_directory,
        settings,
        seed,
        fault_seed,
        cluster_directory,
        threads,
        parse_fit_options(fits or []),
        where,
    )
    _warn_about_seed(seed)


@with_search_settings
@defer_collection()
def reference_command(
    study_directory: StudyArgument,
    output_directory: OutputOption,
    settings: "SearchSettings",
    seed: Annotated[
        int | None,
        typer.Option(help=f"Add the noise of `run --seed`; by default there is none. {_SEED_WARNING}"),
    ] = None,
    roster_from: Annotated[
        Path | None,
        typer.Option(metavar="GRAPH", help="Use the sites and the query plan of this graph.json."),
    ] = None,
    additions: Annotated[
        Path | None,
        typer.Option(
            metavar="DIRECTORY",
            help="With --roster-from: SITE/ holds a site's additions and earlier exports.",
        ),
    ] = None,
    report: Annotated[bool, typer.Option(help="Write report.html beside graph.json.")] = True,
    where: WhereOption = None,
    threads: ThreadsOption = None,
) -> None:
    """Search a study's pooled rows in one process, with the site as a stratum."""
    from fedcausal.discovery.pipeline import read_waiting_records
    from fedcausal.discovery.validation import check_settings
    from fedcausal.evidence.local_graph import LocalGraph
    from fedcausal.evidence.noise_free import mark_noise_free
    from fedcausal.protocol.files import write_output
    from fedcausal.protocol.graph_document import encode_graph
    from fedcausal.protocol.progress import SearchProgress
    from fedcausal.simulation.reference import PooledSites, open_tables, run_reference

    local_graph = LocalGraph(roster_from) if roster_from else None
    if local_graph and local_graph.path.resolve().parent == output_directory.resolve():
        raise InputError(f"--output {output_directory} would replace the graph and bundle of --roster-from")
    base, roster = (local_graph.document, local_graph.roster) if local_graph else (None, None)
    study, settings = _open_study(study_directory, settings, where, base)
    if base:
        # It loads the sites' ledger records, and with them the certificate library.
        from fedcausal.simulation.roster_reference import open_exports, rebuild_sites, run_roster_reference
    if roster and seed is not None:
        check_settings(settings, roster.dictionary)
    if additions and (roster is None or seed is None):
        raise InputError("--additions needs --seed, and --roster-from with a graph beside its evidence.zip")
    _check_outside_sites(study_directory, output_directory)
    create_output_directory(output_directory)
    with ProgressDisplay() as display:

        def report_progress(step: "Progress") -> None:
            display.show_progress(SearchProgress(step.phase, step.depth, step.test_count, step.edge_count))

        display.show_progress(SearchProgress("reading"))
        _warn_about_columns(study)
        if local_graph and base and roster and seed is not None:
            exports = open_exports(study, roster, additions)
            display.show_progress(SearchProgress("answers"))
            is_derivable = all(item.is_derivable for item in roster.plan_rounds.values())
            stored_plan = None if is_derivable else local_graph.inspector.source
            answers = local_graph.iterate_answers()
            result = run_roster_reference(
                roster, base, exports, seed, settings, report_progress, threads, stored_plan, answers
            )
        else:
            display.show_progress(SearchProgress("answers"))
            if base and seed is not None:
                sites = rebuild_sites(study, base, seed, threads)
            else:
                tables = open_tables(study, base.sites if base else None)
                sites = PooledSites(study.dictionary, tables, seed, thread_count=threads)
            if sites is None:
                raise InputError(
                    f"{roster_from} has another roster version, so the reference cannot equal it. Either the "
                    "records, dictionary, approved variables, seed or release differ, or the graph needs its "
                    "evidence.zip beside it: for additions, another approval, or a plan from other sites"
                )
            excluded_sites, waiting = (base.excluded_sites, read_waiting_records(base)) if base else ((), {})
            result = run_reference(sites, settings, excluded_sites, report_progress, waiting)
    graph = result.graph
    if seed is None:
        graph = mark_noise_free(graph)
    # Files of an earlier search would not belong to this graph.
    for name in ("report.html", "evidence.zip"):
        (output_directory / name).unlink(missing_ok=True)
    write_output(output_directory / "graph.json", encode_graph(graph))
    if report:
        from fedcausal.runtime.cores import count_usable_cores
        from fedcausal.web.report import render_report

        page = render_report(
            graph, result.inspector.roster, result.inspector, process_count=threads or count_usable_cores()
        )
        write_output(output_directory / "report.html", page.encode())
    _print_summary(graph, study_directory, output_directory)
    _warn_about_seed(seed)


def cluster_up_command(
    directory: Annotated[
        Path, typer.Argument(help="A directory that `cluster init` wrote or, with --study, a new one.")
    ],
    study_directory: Annotated[
        Path | None, typer.Option("--study", help="Also serve each site of this study directory.")
    ] = None,
    seed: Annotated[
        int | None, typer.Option(help=f"Derive the secrets of new sites from this number. {_SEED_WARNING}")
    ] = None,
    threads: ThreadsOption = None,
) -> None:
    """Keep a cluster's processes running on this machine until Ctrl-C."""
    from fedcausal.simulation.local_cluster import LocalCluster, create_local_cluster
    from fedcausal.simulation.local_study import open_study

    study = open_study(study_directory) if study_directory else None
    if study_directory:
        _check_outside_sites(study_directory, directory)
    with (
        create_local_cluster(study, seed, directory, thread_count=threads, awaits_sites=False)
        if study and not any(directory.glob("*"))
        else contextlib.nullcontext(LocalCluster(directory.resolve(), study, seed, threads)) as cluster,
        cluster,
    ):
        if study:
            _warn_about_columns(study)
            _warn_about_seed(seed)
        for name in cluster.list_outdated_sites():
            print_warning(
                f"the files of site {name} are newer than its snapshot, which searches still read; "
                f"to replace it, run `fedcausal site snapshot` on {cluster.sites[name].directory}"
            )
        while cluster.find_leader() is None:
            cluster.check_nodes()
            time.sleep(0.2)
        print_line(f"{len(cluster.replicas)} replicas and {len(cluster.sites)} sites are running.")
        print_line(f"Web app:    {cluster.read_credential('admin').urls[0]}")
        print_line(f"Credential: export FEDCAUSAL_CREDENTIAL={cluster.get_credential_path()}")
        print_line(f"Logs:       {cluster.directory / 'logs'}")
        while True:
            time.sleep(0.5)
            for node in cluster.nodes:
                if (exit_code := node.get_exit_code()) == InputError.exit_code:
                    cluster.check_nodes()
                elif exit_code is not None:
                    print_warning(f"{node.name} exited with code {exit_code}; restarting it")
                    node.kill()
                    node.start()


def _open_study(
    directory: Path, settings: "SearchSettings", where: str | None, base: "GraphDocument | None" = None
) -> tuple["LocalStudy", "SearchSettings"]:
    """Return the study, restricted to the population of `where` or of `base`, and the checked settings."""
    import dataclasses

    from msgspec import UNSET
    from msgspec.structs import replace

    from fedcausal.discovery.validation import check_settings
    from fedcausal.protocol.population_definition import apply_population
    from fedcausal.simulation.local_study import check_population_variables, open_study

    name, population = settings.population_name, base.population if base else UNSET
    study = open_study(directory, where, name or (population.name if population else ""))
    if base and population and where is None and name in ("", population.name):
        study = dataclasses.replace(study, dictionary=apply_population(study.dictionary, population))
    if base and study.dictionary.population != (population or None):
        raise InputError("--where and --population differ from the population of --roster-from; omit them")
    if name and not study.dictionary.population:
        raise InputError(f"--population {name} needs its definition in --where")
    settings = replace(settings, population=base.settings.population if base else UNSET)
    # As on a cluster.
    if settings.population and settings.kind == "official":
        settings = replace(settings, kind="exploratory")
    check_settings(settings, study.dictionary)
    # A roster has only sites that can select the population.
    if base is None:
        check_population_variables(study)
    return study, settings


def _run_study(
    study_directory: Path,
    output_directory: Path,
    settings: "SearchSettings",
    seed: int | None,
    fault_seed: int | None = None,
    cluster_directory: Path | None = None,
    thread_count: int | None = None,
    effect_requests: Sequence["EffectRequest"] = (),
    where: str | None = None,
) -> None:
    from fedcausal.simulation.forked_process import ForkServer
    from fedcausal.simulation.node import build_node_environment

    with contextlib.ExitStack() as stack:
        # The sites' imports take as long as this process's, and the creation of the cluster.
        fork_server = stack.enter_context(contextlib.closing(ForkServer(None, build_node_environment())))

        from fedcausal.evidence.explanation.explainer import check_variables
        from fedcausal.graph.phrases import format_count
        from fedcausal.simulation.faults import FaultInjector
        from fedcausal.simulation.local_cluster import create_local_cluster
        from fedcausal.simulation.local_search import LocalSearch

        if settings.kind == "stored_only":
            raise InputError(
                "--stored-only needs a cluster's stored answers, and a local run starts with none"
            )
        study, settings = _open_study(study_directory, settings, where)
        for request in effect_requests:
            check_variables(request.list_questions()[0].names, study.dictionary.names)
        _check_outside_sites(study_directory, output_directory, cluster_directory)
        create_output_directory(output_directory)
        site_count_text = format_count(len(study.site_paths), "site")
        print_line(f"Starting 3 coordinator replicas and {site_count_text}", stderr=True)
        cluster = stack.enter_context(
            create_local_cluster(study, seed, cluster_directory, thread_count=thread_count)
        )
        cluster.fork_server = fork_server
        stack.enter_context(cluster)
        display, search = stack.enter_context(ProgressDisplay()), stack.enter_context(LocalSearch(cluster))
        faults = (
            contextlib.nullcontext()
            if fault_seed is None
            else FaultInjector(cluster, fault_seed, _print_fault)
        )
        _warn_about_columns(study)
        search.submit(settings)
        with faults:
            status = search.wait_for_graph(display.show_status)
            _fit_effects(search, effect_requests)
        if cluster_directory is None:
            stack.enter_context(cluster.discard_sites())
        graph = search.download_results(output_directory, display.show_step)
    print_table(
        ["phase", "seconds"], ((name, f"{t:.2f}") for name, t in status.progress.phase_seconds.items())
    )
    _print_summary(graph, study_directory, output_directory)


def _fit_effects(search: "LocalSearch", requests: Sequence["EffectRequest"]) -> None:
    """A refused fit leaves the graph and the other fits as they are."""
    from msgspec.structs import replace

    from fedcausal.cli.analyst_explanation import print_effects
    from fedcausal.effects.fit_messages import FitRequest

    @contextlib.contextmanager
    def warn_about_refusal(request: "EffectRequest") -> Iterator[None]:
        try:
            yield
        except InputError as error:
            print_warning(f"no fit of {request.exposure!r} on {request.outcome!r}: {error}")

    accepted = []
    for request in requests:
        with warn_about_refusal(request):
            search.estimate_fit(FitRequest((request,)))
            accepted.append(request)
    if not accepted:
        return
    try:
        for sentence in search.estimate_fit(FitRequest(tuple(accepted))).sentences:
            print_line(sentence, stderr=True)
        search.run_fits(FitRequest(tuple(accepted)), create_fit_reporter())
    except InputError as error:
        return print_warning(f"the fits cannot share one allowance, so ask for fewer: {error}")
    for request in accepted:
        with warn_about_refusal(request):
            print_effects(search.request_effects(replace(request, prefers_fit=True)), "Fitted effects")


def _warn_about_columns(study: "LocalStudy") -> None:
    from fedcausal.ingest.mapping.similar_columns import describe_similar_columns
    from fedcausal.ingest.sources.source import open_source

    for name, path in study.site_paths.items():
        # The site reports an invalid export itself.
        with contextlib.suppress(InputError):
            for warning in describe_similar_columns(open_source(path, study.dictionary), study.dictionary):
                print_warning(f"site {name}: {warning}")


def _warn_about_seed(seed: int | None) -> None:
    if seed is not None:
        print_line(_SEED_WARNING, stderr=True)


def _print_fault(fault: "Fault") -> None:
    print_line(f"Fault: {fault.kind} on {fault.node_name} for {fault.downtime:.1f} s", "dim", stderr=True)


def _check_outside_sites(study_directory: Path, *directories: Path | None) -> None:
    sites_directory = (study_directory / "sites").resolve()
    for directory in directories:
        if directory and directory.resolve().is_relative_to(sites_directory):
            raise InputError(
                f"{directory} is in {sites_directory}, where every entry is read as a site's data; "
                "choose another directory"
            )


def _print_summary(graph: "GraphDocument", study_directory: Path, output_directory: Path) -> None:
    from fedcausal.graph.phrases import format_count

    for site in graph.excluded_sites:
        print_line(f"Excluded site {site.name}: {site.reason}. {site.detail}")
    for note in graph.notes:
        print_line(f"Note: {note}")
    unresolved_count = sum(edge.status == "unresolved" for edge in graph.edges)
    print_line(
        f"{len(graph.edges)} edges ({unresolved_count} unresolved) among {len(graph.variables)} variables, "
        f"from {graph.test_count:,} tests on {format_count(len(graph.sites), 'site')}.",
        "bold",
    )
    if (truth_path := study_directory / "truth.json").exists():
        try:
            _print_accuracy(graph, truth_path)
        except FedcausalError as error:
            print_warning(f"no accuracy is reported: {error}")
    report_path = output_directory / "report.html"
    advice = f"; open {report_path} in a browser" if report_path.exists() else ""
    print_line(f"Results are in {output_directory}{advice}.")


def _print_accuracy(graph: "GraphDocument", truth_path: Path) -> None:
    from fedcausal.simulation.accuracy import score_graph
    from fedcausal.simulation.synthetic.truth import read_truth

    truth = read_truth(truth_path)
    if unknown_names := sorted(set(graph.variables) - set(truth.variables)):
        raise InputError(f"{truth_path} has no variable {unknown_names[0]!r}")
    accuracy = score_graph(graph, truth)
    score, marks = accuracy.adjacency, accuracy.marks
    print_line(
        f"Against the truth: adjacency F1 {score.f1:.3f} ({score.correct_count} correct, "
        f"{len(score.false_pairs)} false, {len(score.missed_pairs)} missed)",
        "bold",
    )
    if (resolved_score := accuracy.resolved_adjacency) != score:
        print_line(
            f"That counts unresolved pairs as edges. Of the adjacent ones, {resolved_score.correct_count} "
            f"are correct and {len(resolved_score.false_pairs)} false."
        )
    for name, count, agreement in (
        ("arrowheads", marks.arrowhead_count, marks.arrowhead_agreement),
        ("tails", marks.tail_count, marks.tail_agreement),
    ):
        if agreement is not None:
            print_line(f"{agreement:.1%} of {count} {name} agree with the true ancestral relations")
