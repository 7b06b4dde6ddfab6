"""With its only site withheld, a cluster's responses hold no number but in the fields that are named here.

A new route needs a request below, and a new numeric field a line in the allowlist. Every statistic of this
cluster is the withheld site's own, so such a field must follow from settings, verdicts or the site's size.
"""

import base64
import contextlib
import gzip
import html
import io
import json
import re
import zipfile
import zlib
from collections import defaultdict
from functools import partial
from itertools import product
from typing import get_args

import httpx
import msgspec
import pytest

from fedcausal.evidence.bundle.archive import TEST_PREFIX
from fedcausal.evidence.explanation.published import decode_explanations
from fedcausal.export.names import ExportFormat
from fedcausal.independence.segments import decode_segment
from fedcausal.ingest.sources.source import open_source
from fedcausal.simulation.local_study import open_study
from fedcausal.site.lifecycle.snapshots import take_snapshot
from fedcausal.transport.credentials import create_client_context
from testbed.coordinator_cluster import wait_until
from tests.coordinator.test_roles import ROUTES_BY_ROLE
from tests.support import drug_study
from tests.support.deployment import Deployment
from tests.support.site_harness import Site
from tests.support.system_studies import run_fedcausal

SETTING_FIELDS = """alpha min_effect max_undetected_effect hub_degree site_fraction record_fraction horizon
    min_record_count"""
VERDICT_FIELDS = """support source_support target_support before_support after_support undecided_share
    conflict_count edge_count separated_count never_observed_count unchanged_edge_count uncompared_edge_count
    test_count tested_pair_count total_count searched_depth regression separations number"""
# The ledger shows what a fit has cost, and its planned width follows from that price.
PRICE_FIELDS = """rho floor_share lifetime_rho planned_rho remaining_rho search_rho spent_rho total_rho share
    predicted_width_ratio charges"""
# `test_constant_fields_hold_their_constants` restricts `effect_upper` and `noisy_record_count`.
SIZE_FIELDS = "effect_upper noisy_record_count site_count cohort_count variable_count round_count"
# No text may quote these.
TECHNICAL_FIELDS = """format_version entry_format_version test_code_version applied_slot generation epoch
    head_sequence_number sequence_number ledger_entry_count snapshot_index source_index phase_seconds
    changed_at created_at defined_at finished_at published_at submitted_at x y width bend"""
QUOTABLE_FIELDS = {*f"{SETTING_FIELDS} {VERDICT_FIELDS} {PRICE_FIELDS} {SIZE_FIELDS}".split()}
ALLOWED_FIELDS = QUOTABLE_FIELDS | {*TECHNICAL_FIELDS.split()}
OPAQUE_FIELDS = {
    "public_key",
    "signature",
    "authority_pem",
    "certificate_pem",
    "verifying_key",
    "url",
    "peer_address",
}
ALLOWED_SITE_METRICS = {"is_online", "needs_approval", "budget_is_low", "spent_rho", "stored_bytes"}
# Text has tiers, and counts of variables, tests and replicates.
MAX_TEXT_INTEGER = 200
EFFECT = {"exposure": "drug", "outcome": "injury", "given": ["age", "diabetes"]}
PAIRS = [{"x": "drug", "y": "injury"}, {"x": "age", "y": "diabetes"}, {"x": "fracture", "y": "stroke"}]
TESTS = {"keys": [pair | {"given": given} for pair in PAIRS for given in ([], ["pressure"])]}
# The query strings or bodies of each route. Any other GET is sent without one.
REQUESTS = {
    "GET /v1/graphs/{search_id}/adjustment": [
        pair | {"assumes_no_hidden_confounding": value} for pair in PAIRS for value in (False, True)
    ],
    "POST /v1/graphs/{search_id}/description": [{}, {"by_site": True}, {"by": "drug"}],
    "GET /v1/graphs/{search_id}/description.html": [{}, {"by_site": True}, {"by": "drug"}],
    "GET /v1/graphs/{search_id}/diff": [{"base": "all"}, {"base": "strict"}],
    "GET /v1/graphs/{search_id}/dossier.html": PAIRS,
    "GET /v1/graphs/{search_id}/explanation": PAIRS,
    "GET /v1/graphs/{search_id}/panel.html": PAIRS,
    "GET /v1/graphs/{search_id}/export": [{"format": name} for name in get_args(ExportFormat)],
    "POST /v1/graphs/{search_id}/effects": [EFFECT, EFFECT | {"prefers_fit": True}],
    "POST /v1/graphs/{search_id}/effects.html": [EFFECT, EFFECT | {"prefers_fit": True}],
    "POST /v1/graphs/{search_id}/fit-estimate": [{"effects": [EFFECT]}],
    "POST /v1/graphs/{search_id}/fits": [{"effects": [EFFECT]}],
    "POST /v1/rosters/{roster_version}/tests/find": [TESTS],
    "POST /v1/rosters/{roster_version}/tests/decide": [TESTS],
    "POST /v1/search-estimates": [{}, {"population": "diabetics", "kind": "exploratory"}],
    "POST /v1/searches/{search_id}/cancel": [None],
    "PUT /v1/populations/{name}": [{"where": "diabetes = 1"}],
}
# These return nothing of a study. PUT of a search returns the status, like its GET.
SKIPPED_ROUTES = {
    "POST /v1/sign-out",
    "GET /v1/cluster/link-probe",
    "GET /v1/graphs/{search_id}/verifier/{file_name}",
    "POST /v1/knowledge/parse",
    "DELETE /v1/schedules/{name}",
    "PUT /v1/schedules/{name}",
    "PUT /v1/searches/{search_id}",
}
ROUTES = [
    route
    for role in ("monitor", "viewer", "analyst")
    for route in ROUTES_BY_ROLE[role]
    if route not in SKIPPED_ROUTES
]
NUMBER = re.compile(r"(?<![\w.:])(?<!\d-)(\d{1,3}(?:,\d{3})+|\d+)(\.\d+)?(e[+-]?\d+)?(%?)(?![\w:-]|\.\d)")
MARKUP = re.compile(r"(?s)<(style|script)\b.*?</\1>|<[^>]*>|\b[0-9a-f]{8,}\b")


@pytest.fixture(scope="module")
def deployment(tmp_path_factory):
    root = tmp_path_factory.mktemp("fields")
    study = open_study(drug_study.write_study(root / "study", site_count=1))
    with contextlib.ExitStack() as stack:
        deployment = Deployment(stack, root, study, replica_count=1)
        deployment.start_replicas()
        directory, client = deployment.cluster.sites["site0"].directory, deployment.create_client()
        take_snapshot(directory, open_source(study.site_paths["site0"], study.dictionary), study.dictionary)
        Site(directory).approve(variable_names=study.dictionary.names)
        deployment.start_sites()
        client.define_population("diabetics", "diabetes = 1")
        run_fedcausal("site", "approve", directory, "--yes", "--population", "diabetics")
        client.run_search(search_id="all")
        client.run_search(search_id="strict", min_effect=0.1)
        client.run_search(search_id="selected", population="diabetics")
        client.estimate_effects("drug", "injury", given=["age", "diabetes"], fit=True)
        yield deployment


def read_responses(deployment, fit_id):
    """Yield the route and the content of each response, also of each refusal."""
    client, credential = deployment.create_client(), deployment.cluster.read_credential()
    context, headers = (
        create_client_context(credential.authority_pem),
        {"Authorization": f"Bearer {credential.token}"},
    )
    with httpx.Client(verify=context, headers=headers, trust_env=False, timeout=300) as http:
        for search_id, route in product(("all", "selected"), ROUTES):
            method, template = route.split()
            path = template.format(
                search_id=search_id,
                roster_version=client.get_search(search_id).roster_version,
                fit_id=fit_id,
                name="site0" if "sites" in template else "diabetics",
            )
            for request in REQUESTS.get(route, [None]) if method == "GET" else REQUESTS[route]:
                options = {"params" if method == "GET" else "json": request}
                response = wait_until(partial(send_request, http, method, credential.urls[0] + path, options))
                is_refused_effect = response.status_code == 400 and re.search("/(effects|fit)", route)
                assert response.is_success or is_refused_effect, (route, response.text)
                yield route, response.content


def send_request(http, method, url, options):
    response = http.request(method, url, **options)
    return None if response.status_code == 503 else response


def decode_content(content):
    """Return the values of a response or a bundle's member, with all that it embeds decoded."""
    if content.startswith(b"PK"):
        with zipfile.ZipFile(io.BytesIO(content)) as bundle:
            return [decode_member(name, bundle.read(name)) for name in bundle.namelist()]
    with contextlib.suppress(ValueError):
        return json.loads(content)
    parts = re.findall(r'id="report-data"[^>]*>([^<]*)', content.decode())
    return [content.decode(), *(json.loads(gzip.decompress(base64.b64decode(part))) for part in parts)]


def decode_member(name, content):
    if name.endswith(".json"):
        return json.loads(content)
    if name == "explanations.msgpack":
        return [json.loads(zlib.decompress(pair.content)) for pair in decode_explanations(content).pairs]
    is_empty = name == "manifest.sig" or (
        name.startswith(TEST_PREFIX) and not len(decode_segment(content)[0])
    )
    return None if is_empty else {f"member {name}": len(content)}


def iterate_leaves(value, field=""):
    if field == "content" and isinstance(value, str) and " " not in value:
        # The report's dossiers, or a ledger entry.
        data = base64.b64decode(value)
        is_compressed = data.startswith(b"\x1f\x8b")
        value = json.loads(gzip.decompress(data)) if is_compressed else msgspec.msgpack.decode(data)
    if isinstance(value, dict) and field != "phase_seconds":
        for key, item in value.items():
            yield from iterate_leaves(item, key)
    elif isinstance(value, list | dict):
        for item in value.values() if isinstance(value, dict) else value:
            yield from iterate_leaves(item, field)
    elif isinstance(value, str) and value.startswith("{"):
        yield from iterate_leaves(json.loads(value), field)
    elif isinstance(value, str | int | float) and not isinstance(value, bool) and field not in OPAQUE_FIELDS:
        yield field, value


def find_statistics(responses):
    """Return, by route, the numeric fields that are not allowed, and the figures in text that quote none."""
    leaves = [
        (route, *leaf)
        for route, content in responses
        if route != "GET /metrics"
        for leaf in iterate_leaves(decode_content(content))
    ]
    quotable = {
        value for _, field, value in leaves if field in QUOTABLE_FIELDS and not isinstance(value, str)
    }
    statistics = defaultdict(set)
    for route, field, value in set(leaves):
        if not isinstance(value, str):
            statistics[route].update({field} - ALLOWED_FIELDS)
            continue
        for match in NUMBER.finditer(text := html.unescape(MARKUP.sub(" ", value))):
            if not is_quotation(*match.groups(""), quotable):
                statistics[route].add(text[max(match.start() - 40, 0) : match.end() + 20])
    return {route: items for route, items in statistics.items() if items}


def is_quotation(whole, fraction, exponent, percent, values):
    number = float(whole.replace(",", "") + fraction + exponent)
    if not (fraction or exponent or percent) and number <= MAX_TEXT_INTEGER:
        return True
    tolerance = 0.51 * float(f"1{exponent}") / 10 ** len(fraction[1:])
    return any(abs(value * (100 if percent else 1) - number) <= tolerance for value in values)


@pytest.fixture(scope="module")
def responses(deployment):
    """Those from before and after the steward's decision."""
    client = deployment.create_client()
    fit_id = client.list_fits()[0].fit_id
    complete = list(read_responses(deployment, fit_id))
    run_fedcausal("site", "approve", deployment.cluster.sites["site0"].directory, "--yes", "--no-evidence")
    return complete, list(read_responses(deployment, fit_id))


def test_every_number_is_in_an_allowed_field_or_quotes_one(responses):
    complete, concealed = map(find_statistics, responses)
    assert concealed == {}
    # The check finds the statistics of every kind of output.
    names = {route.rpartition("/")[2] for route in complete}
    assert names >= {
        "{search_id}",
        "description",
        "description.html",
        "dossier.html",
        "effects",
        "effects.html",
    }
    assert names >= {"evidence.zip", "explanation", "export", "report.html", "tests", "find", "decide"}


def test_constant_fields_hold_their_constants(responses):
    values = defaultdict(set)
    for route, content in responses[1]:
        if route == "GET /metrics":
            assert set(re.findall(r'fedcausal_site_(\w+){site="', content.decode())) == ALLOWED_SITE_METRICS
            continue
        for field, value in iterate_leaves(decode_content(content)):
            values[field].add(value)
    assert values["effect_upper"] == {1}
    # The report's rows have variable indices and the bound.
    assert all(value == int(value) for value in values["separations"])
    [size] = values["noisy_record_count"] - {0}
    assert size == pytest.approx(drug_study.ROW_COUNT, rel=0.05)
