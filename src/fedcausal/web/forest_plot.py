"""A forest plot as a table, so that long names wrap and a long roster breaks across printed pages.

Every number is also text, for a viewer that removes the drawings.
"""

import math
from collections.abc import Iterable, Sequence

from fedcausal.effects.results import AbsentSite, Interval, SiteInterval
from fedcausal.effects.wording import describe_totals, format_interval, format_totals
from fedcausal.web.markup import Html, create_element, create_name, create_name_list, create_table
from fedcausal.web.plot_axis import Axis

_DRAWING_TAG = '<svg class="drawing" height="18" stroke="currentColor" aria-hidden="true">'
# Paths in pixels around a position on the axis.
_DIAMOND = "M-4 0l4 -6 4 6 -4 6z"
_LEFT_CHEVRON, _RIGHT_CHEVRON = "M4 -3l-4 3 4 3", "M-4 -3l4 3 -4 3"


def group_absent_sites(absent_sites: Iterable[AbsentSite]) -> dict[str, list[str]]:
    """Return the sites without an estimate, keyed by the description of the reason."""
    groups: dict[str, list[str]] = {}
    for absent in absent_sites:
        groups.setdefault(absent.description, []).append(absent.site)
    return groups


def create_forest_plot(
    axis: Axis,
    sites: Sequence[SiteInterval],
    combined: Interval,
    caption: str,
    prediction: Interval | None = None,
    absent_sites: Sequence[AbsentSite] = (),
) -> Html:
    renderer = _RowRenderer(axis)
    max_count = max(1.0, *(site.record_count for site in sites))
    rows = []
    for site in sites:
        size = 4 + 5 * math.sqrt(max(0.0, site.record_count) / max_count)
        square = f"M{-size / 2:.1f} {-size / 2:.1f}h{size:.1f}v{size:.1f}h{-size:.1f}z"
        rows.append(renderer.create_row("plot-row", site.site, site, square, format_totals([site])))
    rows.append(renderer.create_row("combined", "Combined", combined, _DIAMOND, format_totals(sites)))
    if prediction:
        rows.append(renderer.create_row("prediction", "A further site", prediction))
    rows.append(renderer.create_ticks())
    for description, names in group_absent_sites(absent_sites).items():
        text = f"{': each' if len(names) > 1 else ''} {description}."
        cell = create_element("td", create_name_list(names), text, colspan="4")
        rows.append(create_element("tr", cell, class_="absent"))
    headings = (
        "Site",
        "Logarithmic axis" if axis.is_ratio else "",
        "Estimate (interval)",
        describe_totals(sites),
    )
    table = create_table(headings, rows, "forest-plot")
    return create_element("figure", table, create_element("figcaption", caption))


class _RowRenderer:
    """A report has some 100,000 rows, so a row is one format string. Only its label is a user's text."""

    def __init__(self, axis: Axis) -> None:
        self._axis = axis
        lines = {"null-line": axis.null_value, "threshold": axis.threshold}
        positions = {name: self._format_position(value) for name, value in lines.items() if value is not None}
        self._background = "".join(
            f'<line class="{name}" x1="{x}" x2="{x}" y2="100%"/>' for name, x in positions.items()
        )

    def create_row(
        self, class_name: str, label: str, row: Interval, marker: str = "", totals: str = ""
    ) -> Html:
        lower, upper = self._format_position(row.lower), self._format_position(row.upper)
        drawing = f'{self._background}<line class="interval" x1="{lower}" x2="{upper}" y1="50%" y2="50%"/>'
        if row.lower < self._axis.low:
            drawing += self._draw_symbol("interval", row.lower, _LEFT_CHEVRON)
        if row.upper > self._axis.high:
            drawing += self._draw_symbol("interval", row.upper, _RIGHT_CHEVRON)
        if marker:
            drawing += self._draw_symbol("marker", row.estimate, marker)
        return Html(
            f'<tr class="{class_name}"><td>{create_name(label)}</td><td>{_DRAWING_TAG}{drawing}</svg></td>'
            f"<td>{format_interval(row)}</td><td>{totals}</td></tr>"
        )

    def create_ticks(self) -> Html:
        ticks = {self._format_position(tick): tick for tick in self._axis.list_ticks()}
        drawing = '<line x2="100%"/>' + "".join(
            f'<line x1="{x}" x2="{x}" y2="4"/><text x="{x}" y="15" stroke="none">{tick:.4g}</text>'
            for x, tick in ticks.items()
        )
        return Html(
            f'<tr class="axis"><td></td><td>{_DRAWING_TAG}{drawing}</svg></td><td></td><td></td></tr>'
        )

    def _draw_symbol(self, class_name: str, value: float, path: str) -> str:
        x = self._format_position(value)
        return f'<svg x="{x}" y="50%" overflow="visible"><path class="{class_name}" d="{path}"/></svg>'

    def _format_position(self, value: float) -> str:
        return f"{self._axis.compute_position(value):.1%}"
