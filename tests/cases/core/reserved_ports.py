"""Replaces a harness's fixed port range with ports that the kernel selects."""

import socket

_ALLOCATED_PORTS = set()


def reserve_port(host="127.0.0.1"):
    while True:
        with socket.socket() as probe:
            probe.bind((host, 0))
            port = probe.getsockname()[1]
        if port not in _ALLOCATED_PORTS:
            _ALLOCATED_PORTS.add(port)
            return port


def use_reserved_ports(harness_module):
    harness_module.find_free_port = reserve_port
