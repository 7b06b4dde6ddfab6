"""HTTPS connections that authenticate each request for the replica at their other end.

An httpx client does not say which of its connections a request will use. So each channel has a client with
at most one connection, whose last TLS handshake names the recipient of every request.
"""

import os
import socket
import ssl
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from typing import Any

import httpx

from fedcausal.protocol.errors import InputError
from fedcausal.transport.credentials import get_replica_name
from fedcausal.transport.tokens import build_authorization
from fedcausal.transport.transfer import Attempt

# Below the replicas' 30 s. A TLS handshake takes 3 ms of the leader's event loop.
_KEEP_ALIVE_TIMEOUT = 25.0
_MAX_IDLE_CHANNEL_COUNT = 20
# A replica that has just started gets every site's first connection, so the spare ones follow later.
_REQUESTS_BEFORE_SPARE = 4
_PROXY_VARIABLES = ("ALL_PROXY", "HTTP_PROXY", "HTTPS_PROXY", "NO_PROXY")


class Channel:
    """Used by one thread at a time."""

    # Of the last TLS handshake.
    _socket: socket.socket

    def __init__(self, url: str, context: ssl.SSLContext, token: str) -> None:
        self.url = url
        # Since the last TLS handshake.
        self.request_count = 0
        self._token = token
        self._peer_certificate = b""
        self._authorization = ""
        try:
            self._client = httpx.Client(
                limits=httpx.Limits(max_connections=1, keepalive_expiry=_KEEP_ALIVE_TIMEOUT),
                verify=context,
                headers={"Accept-Encoding": "identity"},
            )
        except (ValueError, ImportError, httpx.InvalidURL):
            # httpx's message can quote the proxy's password.
            raise InputError(
                f"cannot use the proxy settings{describe_proxy_variables()}. A proxy must have the form "
                "http://[USER:PASSWORD@]HOST:PORT, with special characters percent-encoded, and NO_PROXY "
                "must list host names or addresses, separated by commas. SOCKS is not supported"
            ) from None

    def close(self) -> None:
        self._client.close()

    @contextmanager
    def stream_response(
        self, attempt: Attempt, method: str, path: str, **options: Any
    ) -> Iterator[httpx.Response]:
        extensions = {"trace": partial(self._handle_event, attempt)}
        try:
            with self._client.stream(method, self.url + path, extensions=extensions, **options) as response:
                yield response
        finally:
            attempt.detach_socket()

    def _handle_event(self, attempt: Attempt, name: str, arguments: dict[str, Any]) -> None:
        if name.endswith(".connect_tcp.complete"):
            try:
                attempt.attach_socket(arguments["return_value"].get_extra_info("socket"))
            except httpx.TransportError:
                arguments["return_value"].close()
                raise
        elif name.endswith(".start_tls.complete"):
            # With an HTTPS proxy, the replica's handshake is the later one.
            self._peer_certificate = arguments["return_value"].get_extra_info("ssl_object").getpeercert(True)
            self._socket = arguments["return_value"].get_extra_info("socket")
            self._authorization, self.request_count = "", 0
        elif name == "http11.send_request_headers.started" and arguments["request"].method != b"CONNECT":
            attempt.attach_socket(self._socket)
            self.request_count += 1
            self._authorization = self._authorization or build_authorization(
                self._token, get_replica_name(ssl.DER_cert_to_PEM_cert(self._peer_certificate))
            )
            arguments["request"].headers.append((b"Authorization", self._authorization.encode()))


class ChannelPool:
    """Thread-safe."""

    def __init__(self, first_url: str, context: ssl.SSLContext, token: str) -> None:
        self._context, self._token = context, token
        self._lock = threading.Lock()
        self._is_closed = False
        self._held_urls: list[str] = []
        # Most recently used first. Creating one checks the proxy settings, and opens no socket.
        self._idle_channels = [Channel(first_url, context, token)]

    def close(self) -> None:
        """A channel that another thread is using stays open until that attempt has ended.

        OpenSSL keeps a socket's descriptor number, so it would read or write the next file that gets it.
        """
        with self._lock:
            self._is_closed = True
            self._close_surplus_channels()

    @contextmanager
    def hold_channel(self, url: str, keeps_spare: bool = False) -> Iterator[Channel]:
        """Requests with `keeps_spare` alternate between two channels, so that neither expires."""
        if not url.startswith("https://"):
            raise httpx.UnsupportedProtocol(f"replica URL {url!r} does not start with https://")
        with self._lock:
            if self._is_closed:
                raise RuntimeError("the connection is closed")
            idle = [item for item in self._idle_channels if item.url == url]
            channel = idle[0] if idle else None
            if keeps_spare and channel and len(idle) > 1:
                channel = idle[1]
            elif keeps_spare and channel and url not in self._held_urls:
                channel = channel if channel.request_count < _REQUESTS_BEFORE_SPARE else None
            if channel:
                self._idle_channels.remove(channel)
            channel = channel or Channel(url, self._context, self._token)
            self._held_urls.append(url)
        try:
            yield channel
        finally:
            with self._lock:
                self._held_urls.remove(url)
                self._idle_channels.insert(0, channel)
                self._close_surplus_channels()

    def _close_surplus_channels(self) -> None:
        while len(self._idle_channels) > (0 if self._is_closed else _MAX_IDLE_CHANNEL_COUNT):
            self._idle_channels.pop().close()


def describe_proxy_variables() -> str:
    """Name the variables without their values, which can hold a password."""
    names = sorted(name for name, value in os.environ.items() if value and name.upper() in _PROXY_VARIABLES)
    return f" in {', '.join(names)}" if names else ""
