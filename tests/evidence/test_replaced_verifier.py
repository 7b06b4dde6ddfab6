"""A download over an earlier one leaves a whole verifier, or none."""

from fedcausal.evidence.bundle.verifier_files import remove_other_verifier, save_verifier
from fedcausal.evidence.verification.verifier import verify_bundle
from fedcausal.protocol.encoding import compute_digest
from tests.support.signed_search import run_small_search


def write_bundle(path, files):
    return run_small_search().write_bundle(path, verifier={k: compute_digest(v) for k, v in files.items()})


def test_bundle_is_consistent_after_an_update_of_one_verifier_file(tmp_path):
    files = {"fedcausal-1.0-py3-none-any.whl": b"wheel", "requirements.txt": b"certifi==1"}
    save_verifier(path := write_bundle(tmp_path / "evidence.zip", files), files.get)
    remove_other_verifier(write_bundle(path, files | {"requirements.txt": b"certifi==2"}))
    report = verify_bundle(path)
    assert report.outcome == "consistent", report.conclusion
