"""The promises of a run with several studies. Its only load is fits, so it shows no other promise."""

import dataclasses
from collections import Counter
from collections.abc import Iterator
from itertools import chain

from checker.exports import Exports
from checker.observations import Observations
from checker.promises import availability, budget, fits
from checker.shared_allowance import FITTER_PREFIX

# In a refused submission's response, from the planning of a fit.
_REFUSAL_TEXT = b"which is more than remains"


def split_studies(observations: Observations) -> dict[str, Observations]:
    """Return by study the history of its analyst. The result is empty for any other profile."""
    history = observations.history
    names = sorted({item.actor for item in history.exchanges if item.actor.startswith(FITTER_PREFIX)})
    return {
        name.removeprefix(FITTER_PREFIX): Observations(
            observations.directory,
            dataclasses.replace(
                history, exchanges=[item for item in history.exchanges if item.actor == name]
            ),
        )
        for name in names
    }


def list_checks(observations: Observations) -> dict[str, Iterator[str]]:
    """A site has one ledger for all studies, and an analyst's listing has the fits of one study."""
    exports = Exports(observations.directory, manifests=observations.manifests)
    studies = split_studies(observations).values()
    return {
        "P1": chain(*map(fits.check_fit_statuses, studies)),
        "P4": chain(budget.check_budgets(observations, exports), fits.check_fit_admissions(observations)),
        "P5": chain(*map(fits.check_fit_completion, studies), availability.check_final_status(observations)),
        "P7": chain(*map(fits.check_fitted_effects, studies)),
    }


def count_fits(observations: Observations) -> Counter[str]:
    """Count each study's admitted fits, and its requests that were refused for lack of allowance."""
    counts = Counter[str]()
    for study, own in split_studies(observations).items():
        counts[f"fits/{study}/admitted"] = len(fits.list_fit_reads(own))
        counts[f"fits/{study}/refused"] = sum(
            _REFUSAL_TEXT in item.response for item in own.history.exchanges
        )
    return counts


def list_recording_gaps(observations: Observations) -> list[str]:
    counts = count_fits(observations)
    gaps = [f"the count of {name} is 0" for name, count in counts.items() if "admitted" in name and not count]
    is_exhausted = any(count for name, count in counts.items() if "refused" in name)
    return gaps if is_exhausted else [*gaps, "no request was refused, so the allowance was never used up"]
