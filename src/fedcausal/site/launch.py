"""The process of a site whose files are all local: freeze them, approve the whole study, and serve.

Usage: python -m fedcausal.site.launch SITE_DIRECTORY DATA_PATH [options]
"""

import argparse
import sys
from pathlib import Path

import msgspec

from fedcausal.privacy.prices import BudgetOptions
from fedcausal.protocol.dictionary_file import read_dictionary
from fedcausal.protocol.epochs import ONE_OFF_EXPORT_RHO
from fedcausal.protocol.errors import FedcausalError
from fedcausal.protocol.population import Population
from fedcausal.protocol.population_definition import apply_population
from fedcausal.site.lifecycle.enrolment import approve_study
from fedcausal.site.lifecycle.state import Approval
from fedcausal.site.service.startup import serve_until_signal
from fedcausal.site.storage.directory import SiteDirectory


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("site_directory", type=Path)
    parser.add_argument("data_path", type=Path)
    parser.add_argument("--dictionary", type=Path, help="variables.csv; by default the coordinator's")
    parser.add_argument("--population", help="a Population as JSON; the export covers only its records")
    parser.add_argument("--threads", type=int, default=1)
    parser.add_argument("--lifetime-rho", type=float, default=BudgetOptions().lifetime_rho)
    parser.add_argument("--search-rho", type=float, default=ONE_OFF_EXPORT_RHO)
    arguments = parser.parse_args()
    try:
        _prepare_site(arguments)
        serve_until_signal(arguments.site_directory, arguments.threads)
    except FedcausalError as error:
        print(f"Error: {error}", file=sys.stderr)
        sys.exit(error.exit_code)
    except KeyboardInterrupt:
        sys.exit(130)


def _prepare_site(arguments: argparse.Namespace) -> None:
    """Do only the steps that an earlier start has not done."""
    directory = SiteDirectory(arguments.site_directory)
    if directory.read_config().newest_snapshot is None:
        from fedcausal.ingest.sources.source import open_source
        from fedcausal.site.lifecycle.snapshots import fetch_dictionary, take_snapshot

        path = arguments.dictionary
        dictionary = read_dictionary(path) if path else fetch_dictionary(directory.path)
        if arguments.population:
            dictionary = apply_population(
                dictionary, msgspec.json.decode(arguments.population, type=Population)
            )
        source = open_source(arguments.data_path, dictionary)
        take_snapshot(directory.path, source, dictionary, thread_count=arguments.threads)
    config = directory.read_config()
    if (snapshot := config.newest_snapshot) and config.approval is None and not config.is_withdrawn:
        options = BudgetOptions(arguments.lifetime_rho, export_rho=arguments.search_rho, is_one_off=True)
        approve_study(directory.path, Approval(snapshot.dictionary.names, options))


if __name__ == "__main__":
    main()
