"""dossier.html: the claim about one pair of variables and all its evidence, on a page without scripts.

The web app and the report show and print the same `article` element.
The file is passed on like a bundle, so its explanation must conceal the sites that withhold their answers.
"""

import shlex
from html import escape

import msgspec

from fedcausal.evidence.explanation.explainer import Explanation
from fedcausal.protocol.graph_document import GraphDocument
from fedcausal.protocol.roster import Roster
from fedcausal.web.evidence_sections import create_evidence
from fedcausal.web.markup import Content, Html, create_badge, create_bullets, create_element, create_section
from fedcausal.web.offline_page import render_static_page
from fedcausal.web.provenance import (
    Provenance,
    append_population,
    build_provenance,
    create_provenance_sections,
    describe_origin,
)

_EXPLORATORY_NOTICE = "This is an exploratory search, not an official graph."


def render_dossier(graph: GraphDocument, roster: Roster, explanation: Explanation) -> str:
    return _render_page(build_provenance(graph, roster, None), explanation)


def render_dossier_from_json(view_json: bytes, explanation_json: bytes) -> str:
    """Take the responses of `GET_GRAPH_VIEW` and `EXPLAIN_PAIR`, which a replica caches."""
    return _render_page(
        msgspec.json.decode(view_json, type=Provenance),
        msgspec.json.decode(explanation_json, type=Explanation),
    )


def _render_page(provenance: Provenance, explanation: Explanation) -> str:
    article = create_dossier(provenance, explanation, create_provenance_sections(provenance))
    return render_static_page(append_population(f"Dossier: {explanation.headline}", provenance), article)


def create_dossier(provenance: Provenance, explanation: Explanation, provenance_sections: Content) -> Html:
    """`provenance_sections` is the same for every pair, so the report stores it once and passes None."""
    origin = (
        f"fedcausal dossier · {describe_origin(provenance.publication)} · roster {provenance.roster_version}"
    )
    is_official = provenance.settings.kind == "official"
    badges = [(create_badge(text), " ") for text in (explanation.status, explanation.grade) if text]
    return create_element(
        "article",
        create_element("p", append_population(origin, provenance), class_="muted origin"),
        None if is_official else create_element("p", _EXPLORATORY_NOTICE, class_="notice"),
        create_element("h1", explanation.headline),
        create_element("div", badges, class_="badges"),
        create_evidence(explanation, provenance.settings.thresholds.min_effect),
        create_element("div", provenance_sections, class_="provenance"),
        _create_verification_section(provenance, explanation),
        class_="dossier",
        data_status=explanation.status,
    )


def _create_command(*arguments: str) -> Html:
    """Each argument is isolated, so that right-to-left names keep their order."""
    words = (f'<bdi dir="ltr">{escape(shlex.quote(word))}</bdi>' for word in ("fedcausal", *arguments))
    return create_element("pre", Html(" ".join(words)))


def _create_verification_section(provenance: Provenance, explanation: Explanation) -> Html | None:
    download: Content = "Get the graph's evidence.zip from whoever gave you this page."
    if provenance.publication:
        download = (
            "Get evidence.zip from the consortium. An analyst downloads it into the current directory with:",
            _create_command("graph", "download", "-o", ".", "--", provenance.publication.search_id),
        )
    steps = [
        download,
        (
            "Ask each site's steward for the line with the site's and the cluster's fingerprints, and put "
            "the lines into keys.txt. A steward prints it with:",
            _create_command("site", "ledger", "SITE_DIRECTORY", "--fingerprint"),
        ),
        (
            "Check the signatures, recompute every test and replay the search. This needs no credential. "
            f"It must report roster {provenance.roster_version}:",
            _create_command("verify", "evidence.zip", "--trusted-keys", "keys.txt"),
        ),
        (
            "This page is not signed. Compare it with the verified evidence:",
            _create_command("explain", "--graph", "evidence.zip", "--", explanation.x, explanation.y),
        ),
    ]
    return create_section("How to verify this", create_bullets(steps, "ol"))
