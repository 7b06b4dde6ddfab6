"""`graph download --with-verifier`, on running processes."""

import hashlib
import json
import subprocess
import sys
import zipfile

import numpy as np
import pytest

from fedcausal.evidence.bundle.verifier_files import save_verifier
from fedcausal.protocol.errors import InputError
from testbed.coordinator_cluster import wait_until
from tests.support.commands import run_command
from tests.support.deployment import publish_graph
from tests.support.signed_search import run_small_search


def test_the_saved_wheel_reads_the_bundle_and_any_change_of_it_fails(create_deployment, tmp_path):
    deployment, output = create_deployment(), tmp_path / "results"
    deployment.start_replicas()
    deployment.start_sites()
    client = deployment.create_client()
    publish_graph(client, "first")
    publish_graph(client, "second")
    wait_until(lambda: client.get_search("second").is_sealed)
    deployment.run_operator_command("archive", tmp_path / "archive", "--before", "2999-01-01")
    deployment.cluster.find_leader().kill()
    options = "-o", output, "-c", deployment.cluster.get_credential_path("analyst")
    assert run_command("graph", "download", "--with-verifier", *options).exit_code == 0

    with zipfile.ZipFile(output / "evidence.zip") as bundle:
        digests = json.loads(bundle.read("manifest.json"))["verifier"]
    for directory in (output / "verifier", tmp_path / "archive" / "first" / "verifier"):
        assert {p.name: hashlib.sha256(p.read_bytes()).hexdigest() for p in directory.iterdir()} == digests
    assert f"\nnumpy=={np.__version__}\n" in (output / "verifier" / "requirements.txt").read_text()
    assert "passed   verifier" in run_command("verify", output).stdout

    [wheel_path] = output.glob("verifier/*.whl")
    with zipfile.ZipFile(wheel_path) as wheel:
        wheel.extractall(tmp_path / "installed")
    script = "import fedcausal.cli.main as cli; print(cli.__file__); cli.main()"
    result = subprocess.run(
        [sys.executable, "-c", script, "describe", output],
        cwd=tmp_path / "installed",
        capture_output=True,
        text=True,
    )
    assert result.returncode == 0 and result.stdout.startswith(str(tmp_path / "installed")), result.stderr

    # Python imports this file at its start, from any directory on its path.
    (output / "verifier" / "sitecustomize.py").write_text(f"open({str(tmp_path / 'executed')!r}, 'w')")
    wheel_path.write_bytes(wheel_path.read_bytes() + b"\0")
    result = run_command("verify", output)
    assert result.exit_code == 1 and "FAILED: the verifier beside the bundle" in result.stdout
    assert (
        "sitecustomize.py is not in the manifest" in result.stdout
        and "differs from its digest" in result.stdout
    )
    assert not (tmp_path / "executed").exists()


def test_a_manifest_cannot_name_another_path_or_other_content(tmp_path):
    search, path = run_small_search(), tmp_path / "results" / "evidence.zip"
    path.parent.mkdir()
    search.write_bundle(path, verifier={"../../outside.py": hashlib.sha256(b"code").hexdigest()})
    with pytest.raises(InputError, match="not a file of a verifier"):
        save_verifier(path, lambda name: b"code")
    search.write_bundle(path, verifier={"requirements.txt": "0" * 64})
    with pytest.raises(InputError, match="does not match its digest"):
        save_verifier(path, lambda name: b"code")
    assert [item for item in tmp_path.rglob("*") if item.is_file()] == [path]
