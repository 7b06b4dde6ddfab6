"""The family query's price and wire format, and the checks of its queries and answers."""

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from fedcausal.privacy.mechanism import DiscreteGaussianMechanism
from fedcausal.privacy.round_prices import get_round_price
from fedcausal.protocol.encoding import encode_canonical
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
from fedcausal.protocol.queries import Query, compute_query_id
from fedcausal.protocol.roster import Cohort, NoisePlan
from fedcausal.queries.family.answer import check_family_answer
from fedcausal.queries.family.release import compute_family_answer
from fedcausal.queries.registry import get_query_price, get_query_purpose
from tests.queries.family.cohorts import DICTIONARY, RHO, get_default_site

FAMILY = Family(Levels("event"), ((Curve("age"),),), "logit")
FILTERED_FAMILY = replace(FAMILY, filters=(Levels("male"),))


def test_round_has_a_fixed_price_and_a_fit_its_own():
    cohort, price = Cohort("", ("age", "event"), NoisePlan(0.125, 10, 0.625)), Price(0.001, 0.005)
    for name in ("families", "follow_up"):
        for families in ([FAMILY], [FAMILY] * 100):
            query = build_family_query(families, name)
            assert get_query_purpose(query) == name
            assert get_query_price(cohort, query) == get_round_price(Price(0.125, 0.625), name, 10)
    fit = build_family_query([FAMILY], "fit", price)
    assert (get_query_purpose(fit), get_query_price(cohort, fit)) == ("fit", price)
    assert compute_query_id(fit) != compute_query_id(build_family_query([FAMILY], "fit", price.scale_by(2)))


@pytest.mark.parametrize(
    ("families", "round_name", "price", "message"),
    [
        ([FAMILY], "fit", None, "only a fit has a price"),
        ([FAMILY], "families", Price(1, 1), "only a fit has a price"),
        ([FAMILY], "fit", Price(float("nan"), 0.1), "price.rho has the value nan"),
        ([FAMILY], "fit", Price(0.1, 1.5), "price.floor_share has the value 1.5"),
        ([FILTERED_FAMILY], "families", None, "`filters` needs a query of round 'fit'"),
        ([FILTERED_FAMILY] * 2, "fit", Price(1, 1), "with one family"),
        ([replace(FAMILY, filters=(Levels("drug", (0, 2)),))], "fit", Price(1, 1), "only the values 0 and 1"),
    ],
)
def test_malformed_round_is_refused(families, round_name, price, message):
    with pytest.raises(InputError, match=message):
        validate_family_query(DICTIONARY, build_family_query(families, round_name, price))


def test_query_lists_a_feature_once_and_keeps_its_id_in_transit():
    knots = tuple(range(500))
    family = replace(FAMILY, terms=((Spline("age", knots, tuple(np.sqrt(knots))),),), coefficients=(0, 1))
    query = build_family_query([family] * 100)
    content = encode_canonical(query)
    assert query.families == (family,) * 100 and len(content) < 2 * len(encode_canonical(query.features))
    assert compute_query_id(msgspec.json.decode(content, type=Query)) == compute_query_id(query)


@pytest.mark.parametrize("outcome", [[2], [-1], [], [0, 1]])
def test_wrong_feature_index_is_not_decoded(outcome):
    content = msgspec.json.decode(encode_canonical(build_family_query([FAMILY])))
    content["packed_families"][0][0] = outcome
    with pytest.raises(msgspec.ValidationError):
        msgspec.convert(content, Query)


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
