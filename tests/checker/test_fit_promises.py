from types import SimpleNamespace

import msgspec
import pytest

from checker.promises.fits import check_fit_admissions, check_fit_completion
from fedcausal.api.site_messages import Refusal, Requester, Submission, WorkBatch, encode_message

QUORUM_DETAIL = "over a fifth of the sites cannot answer: a and b (a: withdrawn)"


@pytest.mark.parametrize(
    ("state", "detail", "is_violation"),
    [
        ("finished", "", False),
        ("failed", QUORUM_DETAIL, False),
        ("failed", "the fit did not converge: its last step changes the linear predictor by 2", False),
        ("failed", "no site released the sums of the last round", False),
        ("failed", "the command is too large; the same request continues the fit", True),
        ("failed", f"round 2 failed 10 times in a row: {QUORUM_DETAIL}", True),
        ("failed", "", True),
        ("waiting", QUORUM_DETAIL, True),
    ],
)
def test_fit_may_fail_only_with_a_permitted_cause(state, detail, is_violation):
    response = SimpleNamespace(method="GET"), "fits", [{"fit_id": "a", "state": state, "detail": detail}]
    observations = SimpleNamespace(find_responses=lambda _: [response])
    assert len(list(check_fit_completion(observations))) == is_violation


@pytest.mark.parametrize(
    ("kind", "reason", "is_violation"),
    [("fit", "over_budget", True), ("fit", "withdrawn", False), ("search", "over_budget", False)],
)
def test_site_that_lacks_the_budget_for_an_admitted_fit_is_a_violation(kind, reason, is_violation):
    batch = WorkBatch("batch", "cohort", (), requester=Requester(kind, "planted", "analyst"))
    observations = SimpleNamespace(
        submissions=[("exchange", Submission(refusals=(Refusal("batch", reason),)))],
        work_batches={"batch": msgspec.msgpack.decode(encode_message(batch))},
    )
    assert len(list(check_fit_admissions(observations))) == is_violation
