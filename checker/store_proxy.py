"""A TCP proxy between the replicas and their object store, which answers in its place during a fault."""

import contextlib
import socket
import threading
from collections import Counter

# With "empty_listing" the store lists no object, but serves each. With "empty" it also denies having any.
PROXY_FAULTS = ("close", "403", "404", "503", "empty_listing", "empty")
_EMPTY_LISTING = (
    b'<?xml version="1.0" encoding="UTF-8"?>'
    b"<ListBucketResult><KeyCount>0</KeyCount><IsTruncated>false</IsTruncated></ListBucketResult>"
)
_CHUNK_SIZE = 1 << 16


def _build_response(status: str, body: bytes = b"") -> bytes:
    return (
        f"HTTP/1.1 {status} Fault\r\nContent-Length: {len(body)}\r\nConnection: close\r\n\r\n".encode() + body
    )


def _choose_response(fault: str, chunk: bytes) -> bytes | None:
    """Return None to forward `chunk`. A client awaits each response, so a request starts a chunk."""
    if fault in ("empty_listing", "empty") and chunk.startswith(b"GET /"):
        if b"list-type=2" in chunk.partition(b"\r\n")[0]:
            return _build_response("200", _EMPTY_LISTING)
        return _build_response("404") if fault == "empty" else None
    if fault.isdigit():
        return _build_response(fault)
    return b"" if fault == "close" else None


class StoreProxy:
    def __init__(self, target: tuple[str, int]) -> None:
        # One of PROXY_FAULTS, or empty.
        self.fault = ""
        # By fault: the requests that did not reach the store.
        self.request_counts = Counter[str]()
        self._target, self._listener = target, socket.create_server((target[0], 0), backlog=256)
        self.endpoint = "http://{}:{}".format(*self._listener.getsockname())
        threading.Thread(target=self._accept_connections, daemon=True).start()

    def close(self) -> None:
        self._listener.shutdown(socket.SHUT_RDWR)
        self._listener.close()

    def _accept_connections(self) -> None:
        with contextlib.suppress(OSError):
            while True:
                client = self._listener.accept()[0]
                threading.Thread(target=self._forward_requests, args=(client,), daemon=True).start()

    def _forward_requests(self, client: socket.socket) -> None:
        with client, contextlib.suppress(OSError), socket.create_connection(self._target) as server:
            for connection in (client, server):
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            responses = threading.Thread(target=self._forward_responses, args=(server, client), daemon=True)
            responses.start()
            with contextlib.suppress(OSError):
                while chunk := client.recv(_CHUNK_SIZE):
                    if (response := _choose_response(fault := self.fault, chunk)) is not None:
                        self.request_counts[fault] += 1
                        client.sendall(response)
                        break
                    server.sendall(chunk)
            with contextlib.suppress(OSError):
                server.shutdown(socket.SHUT_RDWR)
            responses.join()

    @staticmethod
    def _forward_responses(server: socket.socket, client: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while chunk := server.recv(_CHUNK_SIZE):
                client.sendall(chunk)
        with contextlib.suppress(OSError):
            client.shutdown(socket.SHUT_RDWR)
