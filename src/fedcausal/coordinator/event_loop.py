"""The replica's event loop, in which clients cannot starve consensus. See journal/many-connections.md.

A plain loop handles every ready socket in each iteration. With 500 sites that takes up to a second, and one
commit needs a dozen iterations. Here an iteration handles a few clients' sockets, and all other sockets.
"""

import asyncio
import math
import selectors
import socket
import time
from collections import ChainMap, deque
from collections.abc import Mapping
from typing import Any, cast
from weakref import WeakValueDictionary

# A request or a flight of a TLS handshake takes the loop about 1 ms.
MAX_CLIENT_EVENTS_PER_ITERATION = 8

_Event = tuple[selectors.SelectorKey, int]


class _PacedSelector(selectors.BaseSelector):
    """asyncio passes descriptors. Those of clients are in a nested selector, and take turns."""

    def __init__(self) -> None:
        self.client_sockets: WeakValueDictionary[int, socket.socket] = WeakValueDictionary()
        # The events of one poll of the clients that `select` has yet to return, and the time of that poll.
        self.backlog: deque[_Event] = deque()
        self.polled_at = 0.0
        # When the loop last had no ready socket and no ready callback.
        self.idle_at = 0.0
        self._clients, self._others = selectors.DefaultSelector(), selectors.DefaultSelector()
        self._clients_key = self._others.register(cast(Any, self._clients), selectors.EVENT_READ)
        self._keys = ChainMap(cast(Any, self._clients.get_map()), cast(Any, self._others.get_map()))

    def register(self, fileobj: Any, events: int, data: Any = None) -> selectors.SelectorKey:
        # Another file can get the descriptor of a closed socket.
        is_client = (client := self.client_sockets.get(fileobj)) is not None and client.fileno() == fileobj
        return (self._clients if is_client else self._others).register(fileobj, events, data)

    def unregister(self, fileobj: Any) -> selectors.SelectorKey:
        return self._find_owner(fileobj).unregister(fileobj)

    def modify(self, fileobj: Any, events: int, data: Any = None) -> selectors.SelectorKey:
        return self._find_owner(fileobj).modify(fileobj, events, data)

    def _find_owner(self, fileobj: Any) -> selectors.BaseSelector:
        return self._clients if fileobj in self._clients.get_map() else self._others

    def get_map(self) -> Mapping[Any, selectors.SelectorKey]:
        return self._keys

    def close(self) -> None:
        self._others.close()
        self._clients.close()

    def select(self, timeout: float | None = None) -> list[_Event]:
        ready = self._others.select(0)
        if not (ready or self.backlog or timeout == 0):
            ready, self.idle_at = self._others.select(timeout), time.monotonic()
        events = [event for event in ready if event[0] is not self._clients_key]
        if len(events) < len(ready) and not self.backlog:
            self.backlog.extend(self._clients.select(0))
            self.polled_at = time.monotonic()
        for _ in range(min(len(self.backlog), MAX_CLIENT_EVENTS_PER_ITERATION)):
            key, mask = self.backlog.popleft()
            # If the registration has changed and the socket is still ready, the next poll reports it.
            if self._clients.get_map().get(key.fd) is key:
                events.append((key, mask))
        return events


class ReplicaEventLoop(asyncio.SelectorEventLoop):
    def __init__(self) -> None:
        self._paced_selector = _PacedSelector()
        super().__init__(self._paced_selector)

    def add_client_socket(self, connection: socket.socket) -> None:
        """Call this before the socket gets a transport."""
        self._paced_selector.client_sockets[connection.fileno()] = connection

    def get_backlog_time(self) -> float:
        """Return the monotonic time since which a client's socket has waited for its turn, or infinity."""
        return self._paced_selector.polled_at if self._paced_selector.backlog else math.inf

    def get_idle_time(self) -> float:
        """Return the monotonic time at which the loop last waited, having handled all that had arrived."""
        return self._paced_selector.idle_at


def get_replica_loop() -> ReplicaEventLoop:
    loop = asyncio.get_running_loop()
    assert isinstance(loop, ReplicaEventLoop)
    return loop
