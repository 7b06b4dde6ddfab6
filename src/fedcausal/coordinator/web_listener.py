"""A second port for browsers, with the institution's own certificate.

Sites and clients trust only the cluster's authority, so the API port cannot present that certificate.
"""

import asyncio
import logging
import ssl
from contextlib import suppress
from pathlib import Path

import httpx

from fedcausal.protocol.errors import InputError
from fedcausal.replication.certificates import REFRESH_SECONDS
from fedcausal.transport.credentials import get_expiry_time

logger = logging.getLogger(__name__)


class WebListener:
    def __init__(self, url: str, certificate_path: Path, key_path: Path) -> None:
        """`url` is what browsers open. The replica listens on its port."""
        parsed = _parse_origin(url)
        self.url = str(parsed).removesuffix("/")
        self.port = parsed.port or 443
        self.context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
        self.expiry_time = 0.0
        self._paths = certificate_path, key_path
        self._versions = self._get_versions()
        self._load_files(self.context)

    async def refresh_certificate(self) -> None:
        """Use renewed files for new connections. Unusable files leave the context as it is."""
        while True:
            await asyncio.sleep(REFRESH_SECONDS)
            if (versions := self._get_versions()) != self._versions:
                self._versions = versions
                try:
                    # A failed load leaves a context without a key, so a temporary context comes first.
                    self._load_files(ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER))
                    self._load_files(self.context)
                except InputError as error:
                    logger.warning("the previous web certificate stays in use", extra={"error": str(error)})

    def _get_versions(self) -> list[tuple[int, int]]:
        with suppress(OSError):
            return [(status.st_ino, status.st_ctime_ns) for status in map(Path.stat, self._paths)]
        return []

    def _load_files(self, context: ssl.SSLContext) -> None:
        certificate_path, key_path = self._paths
        try:
            # Without a password, OpenSSL would prompt for that of an encrypted key.
            context.load_cert_chain(certificate_path, key_path, password="")
            self.expiry_time = get_expiry_time(certificate_path.read_text())
        except (OSError, ValueError) as error:
            raise InputError(
                f"cannot load the web certificate {certificate_path} with the key {key_path}, which must be "
                f"matching, unencrypted PEM files: {error}"
            ) from error


def _parse_origin(text: str) -> httpx.URL:
    with suppress(httpx.InvalidURL):
        url = httpx.URL(text)
        is_origin = url.scheme == "https" and url.raw_path == b"/" and not (url.userinfo or url.fragment)
        if is_origin and url.host and "%" not in url.host and 0 < (url.port or 443) < 65536:
            return url
    raise InputError(f"--web-url {text!r} must have the form https://HOST or https://HOST:PORT")
