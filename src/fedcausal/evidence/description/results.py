"""The request and the result of `fedcausal describe`."""

from collections.abc import Iterator
from typing import TYPE_CHECKING, Annotated

import msgspec
from msgspec import Meta

from fedcausal.independence.site_differences import SiteDifference
from fedcausal.protocol.dictionary import MAX_VARIABLE_COUNT

if TYPE_CHECKING:
    import pandas

QUARTILE_NAMES = ("lower_quartile", "median", "upper_quartile")
ROW_COLUMNS = (
    *("variable", "unit", "group", "statistic", "level"),
    *("value", "noise", "max_suppressed", "standardized_difference"),
)

_Name = Annotated[str, Meta(max_length=256)]


class DescriptionRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    # Empty for all.
    variables: Annotated[tuple[_Name, ...], Meta(max_length=MAX_VARIABLE_COUNT)] = ()
    by_site: bool = False
    # A discrete variable.
    by: _Name = ""


class Estimate(msgspec.Struct, frozen=True):
    value: float
    # About the standard deviation of the privacy noise on `value`, and of the histograms' resolution.
    noise: float
    # The most that counts below the sites' count gates can add to `value`.
    max_suppressed: float = 0.0
    # With `by`: the difference from the first group, in standard deviations within the groups.
    standardized_difference: float | None = None


class VariableSummary(msgspec.Struct, frozen=True, kw_only=True):
    """One variable in one group. It has only a name if no site releases a count."""

    variable: str
    # As in variables.csv.
    type: str
    unit: str = ""
    description: str = ""
    # A site, a level of `by`, or empty for all records.
    group: str = ""
    # The records with a value.
    count: Estimate | None = None
    missing_share: Estimate | None = None
    # By level, of the records with a value.
    level_shares: dict[str, Estimate] = {}
    quartiles: tuple[Estimate, ...] = ()
    # With `by`, a continuous variable has this instead of quartiles.
    mean: Estimate | None = None

    def iterate_statistics(self) -> Iterator[tuple[str, str, Estimate]]:
        """Yield each statistic's name, its level or an empty string, and its estimate."""
        scalars = {"count": self.count, "missing_share": self.missing_share, "mean": self.mean}
        scalars.update(zip(QUARTILE_NAMES, self.quartiles, strict=False))
        yield from ((name, "", estimate) for name, estimate in scalars.items() if estimate)
        yield from (("level_share", level, estimate) for level, estimate in self.level_shares.items())


class Description(msgspec.Struct, frozen=True, kw_only=True):
    roster_version: str
    # The name and definition of the graph's population. Empty for all records.
    population: str
    # As in the request.
    by_site: bool
    by: str
    summaries: tuple[VariableSummary, ...]
    # Among the sites that do not withhold their evidence.
    differences: tuple[SiteDifference, ...]
    # No number depends on their records.
    withheld_sites: tuple[str, ...]
    # With `by`: the requested variables that have a follow-up time, and so no numbers.
    timed_variables: tuple[str, ...] = ()

    @property
    def is_grouped(self) -> bool:
        return self.by_site or bool(self.by)

    def list_rows(self) -> list[tuple[object, ...]]:
        """Return one row of `ROW_COLUMNS` for each variable, group and statistic."""
        return [
            (item.variable, item.unit, item.group, name, level, *msgspec.structs.astuple(estimate))
            for item in self.summaries
            for name, level, estimate in item.iterate_statistics()
        ]

    def to_frame(self) -> "pandas.DataFrame":
        """Return one row for each variable, group and statistic."""
        import pandas

        return pandas.DataFrame(self.list_rows(), columns=ROW_COLUMNS)
