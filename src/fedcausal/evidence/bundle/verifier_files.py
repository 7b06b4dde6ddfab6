"""The wheel and the requirements that recompute a bundle. They are saved beside it, and never imported."""

import base64
import hashlib
import io
import platform
import re
import zipfile
from collections.abc import Callable, Mapping
from functools import cache
from pathlib import Path

from fedcausal.evidence.bundle.archive import BundleReader
from fedcausal.protocol.encoding import compute_digest
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.files import remove_output, write_output

VERIFIER_DIRECTORY_NAME = "verifier"

_REQUIREMENTS_NAME = "requirements.txt"
_FILE_NAME = re.compile(r"requirements\.txt|fedcausal-[0-9][0-9a-z.+]*-py3-none-any\.whl")
# What `write_output` leaves if its process is killed.
_TEMPORARY_FILE_NAME = re.compile(rf"\.({_FILE_NAME.pattern})\.\w+\.tmp")
_WHEEL_METADATA = "Wheel-Version: 1.0\nGenerator: fedcausal\nRoot-Is-Purelib: true\nTag: py3-none-any\n"


@cache
def build_verifier_files() -> Mapping[str, bytes]:
    """Return, by file name, a wheel of the installed files and the installed version of each dependency."""
    from fedcausal.runtime.installation import PACKAGE_DIRECTORY, PROJECT_NAME, collect_components

    distributions = {
        name: item.distribution for name, item in collect_components(includes_extras=False).items()
    }
    project = distributions.pop(PROJECT_NAME)
    stem = f"{PROJECT_NAME}-{project.version}"
    members = {
        path.relative_to(PACKAGE_DIRECTORY.parent).as_posix(): path.read_bytes()
        for path in sorted(PACKAGE_DIRECTORY.rglob("*"))
        if "__pycache__" not in path.parts and path.is_file()
    }
    metadata = {
        name: project.read_text(name) for name in ("METADATA", "entry_points.txt", "licenses/LICENSE")
    }
    metadata["WHEEL"] = _WHEEL_METADATA
    members |= {f"{stem}.dist-info/{name}": text.encode() for name, text in metadata.items() if text}
    major, minor, _ = platform.python_version_tuple()
    lines = [
        f"# For Python {major}.{minor}.",
        *(f"{name}=={item.version}" for name, item in distributions.items()),
    ]
    return {
        f"{stem}-py3-none-any.whl": _encode_wheel(members, f"{stem}.dist-info/RECORD"),
        _REQUIREMENTS_NAME: "".join(f"{line}\n" for line in lines).encode(),
    }


def _encode_wheel(members: Mapping[str, bytes], record_name: str) -> bytes:
    """Equal members give equal bytes, since ZipInfo's default timestamp is constant."""
    record = "".join(
        f"{name},sha256={base64.urlsafe_b64encode(hashlib.sha256(content).digest()).decode().rstrip('=')},"
        f"{len(content)}\n"
        for name, content in members.items()
    )
    output = io.BytesIO()
    with zipfile.ZipFile(output, "w") as archive:
        for name, content in {**members, record_name: f"{record}{record_name},,\n".encode()}.items():
            entry = zipfile.ZipInfo(name)
            entry.external_attr = 0o644 << 16
            archive.writestr(entry, content, zipfile.ZIP_DEFLATED)
    return output.getvalue()


def read_verifier_digests(bundle_path: Path) -> dict[str, str]:
    """Return the SHA-256 digest of each file, by name. A bundle from before release 0.9.0 names none."""
    with BundleReader(bundle_path) as bundle:
        digests = bundle.manifest.verifier
    for name in digests:
        if not _FILE_NAME.fullmatch(name):
            raise InputError(f"the manifest names {name[:200]!r}, which is not a file of a verifier")
    return digests


def save_verifier(bundle_path: Path, fetch_file: Callable[[str], bytes]) -> None:
    """Write the files that the bundle names into the directory beside it."""
    remove_other_verifier(bundle_path)
    for name, digest in read_verifier_digests(bundle_path).items():
        if compute_digest(content := fetch_file(name)) != digest:
            raise InputError(f"the cluster's {name} does not match its digest in {bundle_path}")
        write_output(bundle_path.with_name(VERIFIER_DIRECTORY_NAME) / name, content)


def remove_other_verifier(bundle_path: Path) -> None:
    """Remove the verifier beside the bundle unless it is whole and its own, and any interrupted write."""
    digests, directory = read_verifier_digests(bundle_path), bundle_path.with_name(VERIFIER_DIRECTORY_NAME)
    is_whole = all(_has_digest(directory / name, digest) for name, digest in digests.items())
    for path in directory.glob("*"):
        is_generated = _FILE_NAME.fullmatch(path.name) or _TEMPORARY_FILE_NAME.fullmatch(path.name)
        if is_generated and not (is_whole and path.name in digests):
            remove_output(path)


def list_verifier_problems(bundle_path: Path) -> list[str]:
    """Compare the directory beside the bundle with the manifest."""
    directory, digests = bundle_path.with_name(VERIFIER_DIRECTORY_NAME), read_verifier_digests(bundle_path)
    return [
        f"{directory / name} is "
        + ("missing, or differs from its digest" if name in digests else "not in the manifest")
        for name in sorted({*digests, *(path.name for path in directory.iterdir())})
        if not _has_digest(directory / name, digests.get(name))
    ]


def _has_digest(path: Path, digest: str | None) -> bool:
    if digest is None or not path.is_file():
        return False
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest() == digest
