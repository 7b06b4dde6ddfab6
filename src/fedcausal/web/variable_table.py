"""The page of variables in the web app and the report."""

from fedcausal.evidence.description import wording
from fedcausal.evidence.description.results import Description
from fedcausal.web.markup import (
    Html,
    create_bullets,
    create_element,
    create_paragraphs,
    create_row,
    create_section,
    create_table,
    join_content,
)


def create_variable_table(description: Description) -> Html:
    findings = create_bullets([item.sentence for item in description.differences])
    no_findings = create_paragraphs([wording.NO_DIFFERENCES])
    rows, previous_name = [], None
    for item, (label, *cells) in zip(description.summaries, wording.format_rows(description), strict=True):
        explanation = item.description and create_element("div", item.description, class_="muted")
        rows.append(
            create_row("td", [(label, explanation) if item.variable != previous_name else "", *cells])
        )
        previous_name = item.variable
    return join_content(
        [
            create_section("Data check", findings or no_findings, class_name="notice" if findings else None),
            create_paragraphs(wording.list_caveats(description), "muted"),
            create_table(wording.list_headings(description), rows, "variable-table"),
        ]
    )
