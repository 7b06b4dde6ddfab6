"""A real search in one process, with every answer signed as its site would sign it."""

import dataclasses
from functools import cache

from fedcausal.api.bundle_signing import create_bundle_key, sign_cohort
from fedcausal.discovery.pipeline import build_graph
from fedcausal.evidence.bundle.archive import BundleContent, CohortKey, Signing, write_bundle
from fedcausal.evidence.verification.signature_checks import list_fingerprints
from fedcausal.evidence.verification.trusted_keys import TrustedKey
from fedcausal.independence.decided_tests import DecidedTests
from fedcausal.independence.inspection import Inspector
from fedcausal.protocol.answers import AnswerKey, SignedAnswer, encode_signed_content
from fedcausal.protocol.encoding import encode_arrays
from fedcausal.protocol.plans import encode_round_content
from fedcausal.protocol.queries import SUMMARY_QUERIES
from fedcausal.protocol.settings import SearchSettings
from fedcausal.simulation.reference import PooledSites
from fedcausal.simulation.synthetic.model import generate_model
from fedcausal.simulation.synthetic.scenarios import get_scenario
from fedcausal.transport import credentials
from fedcausal.transport.credentials import get_public_key, sign_content


def derive_signing_key(site_name):
    return site_name.encode().ljust(32, b".")


def sign_answer(key, body, signing_key=None):
    signature = sign_content(signing_key or derive_signing_key(key.site), encode_signed_content(key, body))
    return SignedAnswer(key, body, signature)


def create_signing(authority):
    replica = credentials.issue_replica_certificate(authority, "replica-1")
    return Signing(create_bundle_key(authority.certificate_pem, replica), "night", 1.8e9)


def create_cohort_key(site_name, cohort, dictionary, signing_key=None):
    signing_key = signing_key or derive_signing_key(site_name)
    signature = sign_cohort(signing_key, site_name, cohort, dictionary)
    return CohortKey(site_name, cohort.cohort_id, get_public_key(signing_key), signature)


class SignedSearch:
    def __init__(self, model, settings=None):
        self.answers = {}
        self.segments = []
        tables = {name: model.get_table(name) for name in model.site_names}
        self._sites = PooledSites(model.dictionary, tables, seed=1, thread_count=2)
        self.roster, excluded_sites = self._sites.build_roster()
        cohorts = [(site.name, cohort.cohort_id) for site in self.roster.sites for cohort in site.cohorts]
        contents = list(map(self.get_round_content, self.roster.plan_rounds.values()))
        queries = [*SUMMARY_QUERIES.values(), *(content.query for content in contents if content.query)]
        self.get_answers([AnswerKey(*cohort, query) for cohort in cohorts for query in queries])
        self.inspector = Inspector(self.roster, self, DecidedTests((), self.segments.append), thread_count=2)
        self.graph = build_graph(self.inspector, excluded_sites, settings or SearchSettings())
        self.authority = credentials.create_authority("test")
        self.content = BundleContent(
            graph=self.graph,
            roster=self.roster,
            keys=[
                create_cohort_key(site.name, cohort, model.dictionary)
                for site in self.roster.sites
                for cohort in site.cohorts
            ],
            withheld_sites=(),
            answers=list(self.answers.values()),
            test_segments=list(self.segments),
            signing=create_signing(self.authority),
            plan_contents=list(map(encode_round_content, contents)),
        )
        cluster = credentials.compute_authority_fingerprint(self.authority.certificate_pem)
        self.trusted_keys = frozenset(
            TrustedKey(*key, cluster) for key in list_fingerprints(self.content.keys)
        )

    def get_round_content(self, plan_round):
        return self._sites.get_round_content(plan_round)

    def get_answers(self, keys):
        answers = self._sites.get_answers(keys)
        for key, arrays in zip(keys, answers, strict=True):
            if key not in self.answers:
                self.answers[key] = sign_answer(key, encode_arrays(arrays))
        return answers

    def write_bundle(self, path, explanations=b"", **changes):
        """The manifest is computed and signed after `changes`, as a dishonest cluster would do it."""
        with path.open("wb") as file:
            write_bundle(file, dataclasses.replace(self.content, **changes), explanations)
        return path


@cache
def run_small_search():
    scenario = get_scenario("demo", site_count=4, variable_count=14, total_row_count=400_000)
    return SignedSearch(generate_model(scenario, 3))
