"""The family query through a site's real `Releaser` and ledger, and its checks of queries and answers."""

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from fedcausal.privacy.mechanism import DiscreteGaussianMechanism
from fedcausal.protocol.encoding import decode_arrays, encode_canonical
from fedcausal.protocol.epochs import Price
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.family_queries import (
    Curve,
    Family,
    FamilyQuery,
    Levels,
    Missing,
    Spline,
    build_family_query,
    validate_family_query,
)
from fedcausal.queries.family.answer import check_family_answer, decode_family_answer
from fedcausal.queries.family.kind import FamilyKind
from fedcausal.queries.family.release import compute_family_answer
from fedcausal.site.publication.offer import RefusalError
from tests.queries.family.cohorts import DICTIONARY, RHO, get_default_site
from tests.support.local_releaser import start_site_with_kind

FAMILY = Family(Levels("event"), ((Curve("age"),),), "logit")


def test_site_charges_a_fixed_price_once_and_refuses_a_second_plan(network, monkeypatch):
    site, release_answers = start_site_with_kind(network, monkeypatch, FamilyKind())
    query = build_family_query((Family(Curve("crp"), ((Curve("age"),),)), FAMILY))
    [charged] = release_answers([query])
    assert release_answers([query]) == [charged]
    with pytest.raises(RefusalError) as caught:
        release_answers([build_family_query((FAMILY,))])
    assert caught.value.reason == "quota_exhausted"
    assert site.get_spending().rho == pytest.approx(0.125 * (0.01 + 0.1 + 0.35))
    sums, _ = decode_family_answer(query, decode_arrays(charged.answer.body))
    assert np.linalg.solve(sums.information, sums.scores)[1] == pytest.approx(0.5, abs=0.06)


def test_query_survives_the_wire_format():
    terms = ((Spline("age", (0.0, 7.0), (0.0, 1.0), 7.0), Levels("drug")), (Missing("lab"),))
    query = build_family_query(
        (replace(FAMILY, terms=terms, optional=("lab",), coefficients=(0.1, 0.2, 1 / 3)),), "follow_up"
    )
    decoded = msgspec.msgpack.decode(msgspec.msgpack.encode(query), type=FamilyQuery)
    assert decoded == query and encode_canonical(decoded) == encode_canonical(query)


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"terms": ((Levels("smoker", (0.0, float("inf"))),),)}, "values has the value inf"),
        ({"terms": ((Curve("drug"),),)}, "does not apply to a variable of type binary"),
        ({"terms": ((Levels("region"),),)}, "has 2 values; expected 3"),
        ({"terms": ((Levels("event"),),)}, "distinct regressors"),
        ({"terms": ((Curve("age"), Curve("age")),)}, "distinct regressors"),
        ({"terms": ((Missing("lab"),),)}, "not in `optional`"),
        ({"terms": ((Spline("age", (1.0, 1.0), (0.0, 1.0)),),)}, "strictly ascending"),
        ({"terms": ((Curve("age"),),) * 65}, "65 terms"),
        ({"optional": ("event",)}, "which no term has"),
        ({"coefficients": (0.0, float("nan"))}, "coefficients has the value nan"),
        ({"coefficients": (0.0,)}, "coefficients has 1 values"),
        ({"weight": 0.0}, "weight has the value 0.0"),
        ({"response": Curve("lab")}, "link 'logit' needs"),
        ({"response": Curve("lab"), "link": "log"}, "link 'log' needs"),
        ({"exposure": Spline("days", (0.0, 1.0), (0.0, 1.0))}, "`exposure` needs link 'log'"),
    ],
)
def test_malformed_family_is_refused_with_its_index_and_the_cause(changes, message):
    with pytest.raises(InputError, match=f"family 1 .*{message}"):
        validate_family_query(DICTIONARY, build_family_query((FAMILY, replace(FAMILY, **changes))))


def test_oversized_plan_is_refused():
    with pytest.raises(InputError, match="sums; expected 1 to"):
        validate_family_query(
            DICTIONARY, build_family_query((replace(FAMILY, terms=FAMILY.terms * 64),) * 4000)
        )


@pytest.mark.parametrize(
    ("name", "change"),
    [
        ("sums", lambda array: array[:-1]),
        ("sums", lambda array: array * np.float32("nan")),
        ("deviations", lambda array: -array),
        ("pair_flags", lambda array: array[:0]),
        ("term_flags", lambda array: np.array([0, 1], np.uint8)),
        ("term_flags", lambda array: array.astype(np.int64)),
    ],
)
def test_malformed_answer_is_rejected(name, change):
    site = get_default_site()
    design = site.build_design([FAMILY])
    arrays = compute_family_answer(
        site.table, design, DiscreteGaussianMechanism(bytes(32), Price(RHO, 1.0), 10)
    )
    with pytest.raises(InputError, match=name):
        check_family_answer(design.query, {**arrays, name: change(arrays[name])})
