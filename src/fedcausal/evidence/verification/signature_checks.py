"""Whether each answer in a bundle was signed by its site, like the description of its cohort."""

from collections import defaultdict
from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from fedcausal.api.bundle_signing import verify_cohort
from fedcausal.evidence.bundle.archive import KEYS_NAME, CohortKey
from fedcausal.evidence.bundle.stored_answers import describe_answer_key
from fedcausal.evidence.verification.checks import Check, build_check
from fedcausal.graph.phrases import join_names, join_some_names
from fedcausal.protocol.answers import ANSWER_FORMAT_VERSION, AnswerKey, SignedAnswer, encode_signed_content
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.encoding import check_format_version, compute_digest, decode_arrays
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.extraction import describe_extraction, find_study_mismatch
from fedcausal.protocol.plans import collect_cohorts
from fedcausal.protocol.queries import CountQuery
from fedcausal.protocol.roster import Roster, RosterCohort
from fedcausal.transport.credentials import verify_signature


def list_fingerprints(keys: Iterable[CohortKey]) -> list[tuple[str, str]]:
    return sorted({(key.site, compute_digest(key.public_key)) for key in keys})


def check_cohorts(keys: Sequence[CohortKey], roster: Roster, needs_signatures: bool) -> Check:
    """A site's signature ties its answers to the variables and the noise plan that the roster states."""
    cohorts = collect_cohorts(roster)
    groups = [(roster.dictionary, roster.sites)]
    groups += [(item.dictionary, item.sources) for item in roster.plan_rounds.values()]
    sites = [site for _, group in groups for site in group]
    problems = [f"site {site.name} has no cohort" for site in sites if not site.cohorts]
    problems += [
        f"site {site.name} repeats a cohort"
        for site in sites
        if len({cohort.cohort_id for cohort in site.cohorts}) < len(site.cohorts)
    ]
    if sorted((key.site, key.cohort_id) for key in keys) != sorted(cohorts):
        problems.append(
            f"{KEYS_NAME} does not have exactly one key for each cohort of the roster and its plan"
        )
    keys_by_cohort = {(key.site, key.cohort_id): key for key in keys}
    for dictionary, group in groups:
        for site in group:
            for cohort in site.cohorts:
                key, first = (
                    keys_by_cohort.get((site.name, cohort.cohort_id)),
                    cohorts[site.name, cohort.cohort_id][0],
                )
                if problem := _find_cohort_problem(site.name, cohort, first, dictionary, key, roster):
                    problems.append(problem)
    problems = list(dict.fromkeys(problems))
    summary = f"the variables and noise plans of {len(cohorts):,} cohorts are signed by their sites"
    if names := sorted({key.site for key in keys if not key.signature}):
        summary = f"the variables and noise plans of {join_some_names(names)} have no site's signature"
    site_names = defaultdict(list)
    for site in roster.sites:
        if site.extraction:
            site_names[site.extraction].append(site.name)
    for extraction, group_names in site_names.items():
        summary += f"; {join_some_names(group_names)} used {describe_extraction(extraction)}"
    return build_check("cohorts", summary, problems, is_partial=needs_signatures and bool(names))


def _find_cohort_problem(
    site: str,
    cohort: RosterCohort,
    first: RosterCohort,
    dictionary: Dictionary,
    key: CohortKey | None,
    roster: Roster,
) -> str | None:
    """`first` is the cohort as `collect_cohorts` lists it."""
    name = f"cohort {cohort.cohort_id[:12]} of {site}"
    if list(cohort.variable_names) != sorted({*cohort.variable_names} & {*dictionary.names}):
        return f"the variables of {name} are not distinct, ascending and in the dictionary"
    if key and key.signature and not verify_cohort(key.public_key, key.signature, site, cohort, dictionary):
        return f"the site signed other variables, or another noise plan, for {name}"
    if mismatch := find_study_mismatch(dictionary.study_digest, cohort.extraction):
        return f"{name}: {mismatch}"
    if replace(cohort, query_ids=first.query_ids) != first:
        return f"the roster and its plan describe {name} differently"
    if not roster.plan_rounds.keys() >= set(cohort.query_ids):
        return f"{name} lists a query that no plan of the roster has"
    return None


def check_signatures(
    answers: Iterable[SignedAnswer], keys: Sequence[CohortKey], roster: Roster, withheld_sites: Sequence[str]
) -> tuple[Check, dict[AnswerKey, bytes]]:
    """Also return the body of every answer that passed."""
    public_keys = {(key.site, key.cohort_id): key.public_key for key in keys}
    cohorts = {key: cohort for key, (cohort, _) in collect_cohorts(roster).items()}
    bodies: dict[AnswerKey, bytes] = {}
    problems, seen_keys = [], set()
    for answer in answers:
        cohort_key = answer.key.site, answer.key.cohort_id
        seen_keys.add(answer.key)
        signed_content = encode_signed_content(answer.key, answer.body)
        try:
            _check_answer(answer, signed_content, public_keys.get(cohort_key), cohorts.get(cohort_key))
            if bodies.setdefault(answer.key, answer.body) != answer.body:
                raise InputError("it appears twice, with different values")
        except InputError as error:
            problems.append(f"{describe_answer_key(answer.key)}: {error}")
    for site, cohort_id in cohorts:
        count_key = AnswerKey(site, cohort_id, CountQuery())
        if site not in withheld_sites and count_key not in seen_keys:
            problems.append(f"the bundle lacks {describe_answer_key(count_key)}")
    summary = f"{len(bodies):,} answers are signed by their sites' keys"
    if withheld_sites:
        summary += f"; the answers of {join_names(withheld_sites)} are withheld"
    return build_check("signatures", summary, problems, is_partial=bool(withheld_sites)), bodies


def _check_answer(
    answer: SignedAnswer, signed_content: bytes, public_key: bytes | None, cohort: RosterCohort | None
) -> None:
    """The body's form is checked when a test reads it, as in the cluster."""
    check_format_version("it", answer.format_version, ANSWER_FORMAT_VERSION)
    if cohort is None:
        raise InputError("its cohort is not in the roster")
    if public_key is None:
        raise InputError("the bundle has no key for its cohort")
    if not verify_signature(public_key, answer.signature, signed_content):
        raise InputError("its signature does not match: the answer or the key was altered")
    if isinstance(answer.key.query, CountQuery):
        arrays = decode_arrays(answer.body)
        counts = arrays["record_count"].tolist() if "record_count" in arrays else None
        if counts != [cohort.noisy_record_count]:
            raise InputError(f"it says {counts} records, the roster {cohort.noisy_record_count}")
