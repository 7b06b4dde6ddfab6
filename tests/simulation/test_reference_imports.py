import subprocess
import sys

from tests.support.system_studies import create_study

# Each takes 0.05 to 0.4 s.
UNUSED_MODULES = {"scipy.special", "cryptography.x509", "httpx"}


def test_warm_reference_imports_no_unused_library(tmp_path):
    study = create_study(tmp_path / "study", site_count=2, row_count=20_000)
    command = [sys.executable, "-X", "importtime", "-m", "fedcausal.cli.main", "reference", study]
    for _ in range(2):
        log = subprocess.run([*command, "-o", tmp_path / "results"], capture_output=True, check=True).stderr
    modules = {line.rpartition("|")[2].strip() for line in log.decode().splitlines()}
    assert "numpy" in modules
    assert not modules & UNUSED_MODULES
