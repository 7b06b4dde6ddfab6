"""Times the noise sampler, and the site's overhead on answers, apart from passes over records.

Usage, from the repository root: python -m benchmarks.site_release
"""

import secrets
import tempfile
import time
from collections.abc import Callable
from contextlib import closing
from pathlib import Path

import numpy as np
import opendp.prelude as dp

from fedcausal.privacy.discrete_gaussian import sample_discrete_gaussian
from fedcausal.privacy.ledger import Ledger, read_chain
from fedcausal.privacy.mechanism import DiscreteGaussianMechanism
from fedcausal.privacy.reservations import Charge
from fedcausal.protocol.epochs import Price

KEY = bytes(32)


def report_duration(label: str, run: Callable[[], object], operation_count: int) -> None:
    run()
    durations = []
    for _ in range(3):
        start = time.perf_counter()
        run()
        durations.append((time.perf_counter() - start) / operation_count * 1e6)
    print(f"{label}: {min(durations):.3f} to {max(durations):.3f} microseconds")


def add_noise_to_small_answers() -> None:
    for index in range(10_000):
        mechanism = DiscreteGaussianMechanism(KEY, Price(1e-4, 1.0), 10)
        mechanism.add_noise("cells", np.full(20, index), l2_sensitivity=1, rho_share=1)


def append_entries(ledger: Ledger, entry_count: int) -> None:
    for _ in range(entry_count):
        charge = Charge(0, "cohort", secrets.token_hex(32), "fit", Price(1e-9, 1e-9))
        ledger.append_entry(ledger.chain.build_entry([charge], {}))


def main() -> None:
    dp.enable_features("contrib")
    opendp_gaussian = dp.m.make_gaussian(
        dp.vector_domain(dp.atom_domain(T="i64")), dp.l2_distance(T=float), 1e9
    )
    report_duration("one sample", lambda: sample_discrete_gaussian(KEY, 10**9, 2_000_000), 2_000_000)
    report_duration("one sample of OpenDP", lambda: opendp_gaussian([0] * 10_000), 10_000)
    report_duration("one inexact sample of NumPy", lambda: np.random.default_rng(0).normal(size=10**6), 10**6)
    report_duration("one answer of 20 sums", add_noise_to_small_answers, 10_000)
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory) / "ledger.sqlite"
        with closing(Ledger(path, "site", KEY)) as ledger:
            report_duration("one local commit", lambda: append_entries(ledger, 250), 250)
        report_duration("verifying one entry at boot", lambda: read_chain(path, "site", KEY), 1000)


if __name__ == "__main__":
    main()
