"""A SeaweedFS server with one bucket, on the loopback interface."""

import contextlib
import json
import os
import secrets
import shutil
import signal
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import httpx
from obstore.store import S3Store

from fedcausal.simulation.local_cluster import reserve_port

BUCKET = "evidence"
_HOST = "127.0.0.1"
_START_TIMEOUT = 120
_STOP_TIMEOUT = 15
_PROBE_COUNT = 24


def is_installed() -> bool:
    return shutil.which("weed") is not None


class ObjectServer:
    def __init__(self, stack: contextlib.ExitStack, directory: Path) -> None:
        self.access_key_id, self.secret_access_key = secrets.token_hex(8), secrets.token_hex(16)
        ports = {
            f"{service}.port{suffix}": reserve_port(stack)
            for service in ("master", "volume", "filer", "s3")
            for suffix in ("", ".grpc")
        }
        self.address = _HOST, ports["s3.port"]
        self.endpoint = f"http://{_HOST}:{ports['s3.port']}"
        self._bucket_url = f"http://{_HOST}:{ports['filer.port']}/buckets/{BUCKET}/"
        keys = {"accessKey": self.access_key_id, "secretKey": self.secret_access_key}
        identity = {"name": "replica", "credentials": [keys], "actions": ["Admin", "Read", "Write", "List"]}
        (directory / "s3.json").write_text(json.dumps({"identities": [identity]}))
        options = ports | {
            "dir": directory,
            "ip": _HOST,
            "s3.config": directory / "s3.json",
            "s3.port.iceberg": 0,
            "master.telemetry": "false",
            "master.raftHashicorp": "true",
            "master.volumeSizeLimitMB": 256,
            "volume.max": 32,
            "filer.localSocket": directory / "f.sock",
            "s3.localSocket": directory / "s.sock",
        }
        self._command = ["weed", "server", "-s3", *(f"-{name}={value}" for name, value in options.items())]
        self._directory, self._log = directory, stack.enter_context((directory / "weed.log").open("wb"))
        self.bucket = S3Store(BUCKET, **self._list_keys(), client_options={"allow_http": True})
        self._start_process()
        stack.callback(self._kill_process)
        self._wait_for_bucket()
        self._wait_for_volumes()

    def restart_process(self) -> None:
        """While it stops, SeaweedFS lists no object, and fails every read."""
        self._process.terminate()
        with contextlib.suppress(subprocess.TimeoutExpired):
            self._process.wait(_STOP_TIMEOUT)
        self._kill_process()
        self._start_process()
        self._wait_for_bucket()

    def _start_process(self) -> None:
        self._process = subprocess.Popen(
            self._command, cwd=self._directory, stdout=self._log, stderr=self._log
        )

    def _kill_process(self) -> None:
        self._process.kill()
        self._process.wait()

    def _list_keys(self) -> dict[str, Any]:
        names = "endpoint", "access_key_id", "secret_access_key"
        return {name: getattr(self, name) for name in names}

    def _wait_for_bucket(self) -> None:
        deadline = time.monotonic() + _START_TIMEOUT
        while True:
            assert self._process.poll() is None and time.monotonic() < deadline
            with contextlib.suppress(httpx.TransportError):
                httpx.post(self._bucket_url, trust_env=False)
                httpx.get(self.endpoint, trust_env=False)
                self.bucket.put("probe", b"probe")
                return self.bucket.delete("probe")
            time.sleep(0.1)

    def _wait_for_volumes(self) -> None:
        """A new server stalls concurrent uploads for 15 s, and then completes even those that timed out."""
        names = [f"probe-{index}" for index in range(_PROBE_COUNT)]
        with ThreadPoolExecutor(_PROBE_COUNT) as pool:
            for _ in range(3):
                list(pool.map(lambda name: self.bucket.put(name, b"probe"), names))
        for name in names:
            self.bucket.delete(name)

    def write_settings(self, path: Path, **overrides: object) -> None:
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(json.dumps({"bucket": BUCKET, **self._list_keys(), **overrides}))
        path.chmod(0o600)

    def list_names(self, prefix: str | None) -> set[str]:
        return {item["path"].rpartition("/")[2] for item in self.bucket.list(prefix).collect()}

    @contextlib.contextmanager
    def pause(self) -> Iterator[None]:
        """Connections open, and get no response."""
        self._process.send_signal(signal.SIGSTOP)
        # The other threads keep serving until the one that receives the signal is scheduled.
        os.waitpid(self._process.pid, os.WUNTRACED)
        try:
            yield
        finally:
            self._process.send_signal(signal.SIGCONT)


def age_segment_files(data_directory: Path) -> None:
    """Make every segment look unused for years."""
    for path in (data_directory / "segments").iterdir():
        with contextlib.suppress(FileNotFoundError):
            os.utime(path, (0, 0))
