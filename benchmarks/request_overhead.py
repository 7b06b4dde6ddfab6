"""The time that log positions and token proofs add to one request, in microseconds.

Usage: python -m benchmarks.request_overhead
"""

import tempfile
import timeit
from collections.abc import Callable
from pathlib import Path

from fedcausal.coordinator.position_signer import PositionSigner
from fedcausal.coordinator.state.log_history import needs_report, record_entry
from fedcausal.coordinator.state.records import Identity, State
from fedcausal.protocol.log_position import LogPosition
from fedcausal.transport import credentials, tokens
from fedcausal.transport.statements import decode_statement, verify_statement
from fedcausal.transport.witness import POSITION_HEADER, Witness

CALL_COUNT = 1000
REPEAT_COUNT = 3


def print_duration(name: str, function: Callable[[], object]) -> None:
    seconds = timeit.repeat(function, number=CALL_COUNT, repeat=REPEAT_COUNT)
    print(f"{name}: {min(seconds) / CALL_COUNT * 1e6:.1f} to {max(seconds) / CALL_COUNT * 1e6:.1f}")


def main() -> None:
    authority = credentials.create_authority("benchmark")
    signer = PositionSigner(credentials.issue_replica_certificate(authority, "replica-1", ("a.example.org",)))
    state = State("", {f"site_{index}": Identity("site", "0" * 64) for index in range(60)}, {}, {})

    def sign_next_position() -> str:
        record_entry(state.log, bytes(300))
        return signer.build_headers(state, None)[POSITION_HEADER]

    def check_position() -> None:
        needs_report(state.log, position := decode_statement(statement, LogPosition))
        signer.build_headers(state, position)

    print_duration("replica, once for each write", sign_next_position)
    statements = iter([sign_next_position() for _ in range(CALL_COUNT * REPEAT_COUNT)])
    statement = sign_next_position()
    print(f"header: {len(statement)} bytes")
    print_duration("replica, position of a request", check_position)
    print_duration(
        "replica, signature of a report",
        lambda: verify_statement(statement, LogPosition, authority.certificate_pem),
    )
    token = tokens.create_token()
    proof = tokens.build_authorization(token, credentials.ReplicaName("replica-1")).split()[1]
    print_duration("replica, proof of a request", lambda: tokens.verify_proof(proof))
    print_duration("replica, bearer token of a request", lambda: tokens.hash_token(token))
    with tempfile.TemporaryDirectory() as directory:
        witness = Witness(Path(directory, "witness"))
        print_duration("witness, new position", lambda: witness.record_position(next(statements)))
        print_duration("witness, each request", witness.read_position)


if __name__ == "__main__":
    main()
