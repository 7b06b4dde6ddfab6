"""The effects that the client returns: a list that also converts to a data frame and draws forest plots."""

from typing import TYPE_CHECKING

from fedcausal.effects.results import Effect, build_effect_frame

if TYPE_CHECKING:
    import pandas

# A notebook has its own styles, so these cover only the plots.
_STYLE = (
    "<style>.fedcausal .drawing{width:22em;overflow:visible;font-size:11px;"
    "text-anchor:middle;fill:currentColor}"
    ".fedcausal .null-line{opacity:.4}.fedcausal .interval{fill:none}.fedcausal .combined{font-weight:bold}"
    ".fedcausal td{text-align:left}.fedcausal .result{font-weight:bold}</style>"
)


class EffectList(list[Effect]):
    def to_frame(self) -> "pandas.DataFrame":
        """Return one row for each effect and site, and one for each combined estimate, without a `site`."""
        return build_effect_frame(self)

    def _repr_html_(self) -> str:
        from fedcausal.web.evidence_sections import create_effect_groups

        return f'{_STYLE}<div class="fedcausal">{create_effect_groups(self)}</div>'
