"""The populations of `site approve`: which ones the steward selects, and what each costs."""

from collections.abc import Sequence
from typing import TYPE_CHECKING

from fedcausal.cli.analyst_output import print_line, print_warning
from fedcausal.protocol.errors import InputError

if TYPE_CHECKING:
    from fedcausal.api.site_messages import Study
    from fedcausal.site.lifecycle.calendar_updates import Forecast
    from fedcausal.site.lifecycle.state import PopulationApproval
    from fedcausal.site.storage.directory import SiteDirectory


def select_populations(
    forecast: "Forecast",
    study: "Study | None",
    added_names: Sequence[str],
    excluded_names: Sequence[str],
    rho: float | None,
) -> tuple["PopulationApproval", ...]:
    """Return the populations of the forecast's approval, with `added_names` and without `excluded_names`."""
    from fedcausal.privacy.study_charges import quote_study_price
    from fedcausal.protocol.population_definition import check_population
    from fedcausal.site.lifecycle.populations import find_paid_price
    from fedcausal.site.lifecycle.state import PopulationApproval

    config = forecast.config
    assert config.approval
    approved = {item.population.name: item for item in config.approval.populations}
    if rho is not None and not added_names:
        raise InputError("--population-rho is the price of the populations in --population; name one")
    for name in added_names:
        if study is None or config.table is None or config.newest_snapshot is None:
            cause = "the coordinator, which holds its definition" if study is None else "the site's records"
            raise InputError(f"population {name!r} cannot be approved without {cause}")
        defined = {population.name: population for population in study.populations}
        if name not in defined:
            raise InputError(f"population {name!r} is not defined; the populations are {sorted(defined)}")
        check_population(defined[name], config.newest_snapshot.dictionary)
        for variable in sorted(set(defined[name].variable_names).difference(config.approval.variable_names)):
            raise InputError(f"population {name!r} needs the variable {variable!r}, which is not approved")
        # Another price would give the same records new noise.
        if rho is not None or name not in approved or approved[name].population != defined[name]:
            paid_price = find_paid_price(config, defined[name], forecast.charges) if rho is None else None
            price = paid_price or quote_study_price(config.table, rho)
            approved[name] = PopulationApproval(defined[name], price)
    for name in excluded_names:
        if approved.pop(name, None) is None and name not in {
            item.name for item in (study.populations if study else ())
        }:
            raise InputError(f"population {name!r} is not approved; the approved ones are {sorted(approved)}")
    return tuple(approved[name] for name in sorted(approved))


def print_populations(forecast: "Forecast", directory: "SiteDirectory") -> None:
    """Print each approved population, and warn if a search in it could not use the export in service."""
    from fedcausal.site.lifecycle.populations import select_population
    from fedcausal.site.publication.authorization import build_authority, find_population_refusal

    config, keys = forecast.config, directory.read_keys()
    authority = build_authority(config, keys, forecast.site_config)
    for item in config.approval.populations if config.approval else ():
        print_line(f"Population {item.population.format_title()}")
        print_line(f"  Its first search on each export costs rho {item.price.rho:.4g}.")
        try:
            exports = [select_population(source, item, keys) for source in authority.exports[:1]]
        except InputError as error:
            print_warning(str(error))
            continue
        for export in exports:
            if detail := find_population_refusal(authority, forecast.charges, export):
                print_warning(f"the site would refuse a search in {item.population.name!r}: {detail}")
