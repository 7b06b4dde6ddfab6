"""The family kernel gives equal integers on every instruction set."""

import hashlib
import os
import platform
import subprocess
import sys

import llvmlite.binding
import pytest

from fedcausal.protocol.epochs import Price
from fedcausal.protocol.family_queries import Curve, Family, Levels, Missing, Spline
from fedcausal.queries.family.release import compute_family_answer
from tests.queries.family.cohorts import (
    FLOOR_SHARE,
    MIN_RECORD_COUNT,
    RHO,
    RecordingMechanism,
    get_default_site,
)

TERMS = ((Curve("age"),), (Levels("drug"),), (Curve("age", (0.0, 1.0)), Levels("male")))
COEFFICIENTS = (-0.1, 0.7, 0.9, 0.2)
FAMILIES = (
    Family(Curve("lab"), TERMS, coefficients=COEFFICIENTS),
    Family(Levels("event"), (*TERMS, (Missing("lab"),)), "logit", (*COEFFICIENTS, 0.3), ("lab",)),
    Family(
        Levels("stroke"), TERMS, "log", COEFFICIENTS, exposure=Spline("days", (0.0, 1825.0), (0.0, 1825.0))
    ),
)


def hash_exact_sums():
    site, mechanism = get_default_site(), RecordingMechanism(Price(RHO, FLOOR_SHARE), MIN_RECORD_COUNT)
    compute_family_answer(site.table, site.build_design(FAMILIES), mechanism)
    sums, _ = mechanism.stages["sums"]
    assert sums.all()
    return hashlib.sha256(sums).hexdigest()


@pytest.mark.parametrize(("cpu_name", "required_feature"), [("generic", None), ("haswell", "avx2")])
def test_sums_equal_those_of_the_host(cpu_name, required_feature, tmp_path):
    if required_feature and not llvmlite.binding.get_host_cpu_features().get(required_feature):
        pytest.skip(f"this {platform.machine()} processor has no {required_feature}")
    code = "from tests.queries.family.test_instruction_sets import hash_exact_sums; print(hash_exact_sums())"
    # Without a list of features, Numba adds those of the host to the named processor's.
    options = {"NUMBA_CPU_NAME": cpu_name, "NUMBA_CPU_FEATURES": "", "NUMBA_CACHE_DIR": str(tmp_path)}
    process = subprocess.run(
        [sys.executable, "-c", code], env=os.environ | options, check=True, capture_output=True, text=True
    )
    assert process.stdout.strip() == hash_exact_sums()
