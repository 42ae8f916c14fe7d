"""Lets the parts of a run wait for one another, and say when they were ready, and what they wrote."""

import json
import socket
import time
from typing import Any

from . import AuditError

RETRY = 0.5


def exchange(address: str, part: tuple[int, int], patience: float, own: object) -> list[Any]:
    """What all the parts have brought. Part 1 listens at the address, waits for the others, and then tells them."""
    (host, port), (index, parts) = address.rsplit(":", 1), part
    try:
        return gather(int(port), parts - 1, patience, own) if index == 1 else ask(host, int(port), patience, own)
    except (OSError, ValueError) as error:
        raise AuditError(f"the parts did not meet at {address}: {error}") from None


def gather(port: int, others: int, patience: float, own: object) -> list[Any]:
    with socket.create_server(("", port)) as listener:
        listener.settimeout(patience)
        ready = [listener.accept()[0] for _ in range(others)]
    brought = [own, *(json.load(connection.makefile()) for connection in ready)]
    reply = json.dumps(brought).encode()
    for connection in ready:
        with connection:
            connection.sendall(reply)
    return brought


def ask(host: str, port: int, patience: float, own: object) -> list[Any]:
    deadline = time.time() + patience
    while True:
        try:
            with socket.create_connection((host, port), patience) as connection:
                connection.sendall(json.dumps(own).encode())
                connection.shutdown(socket.SHUT_WR)
                return list(json.load(connection.makefile()))
        except ConnectionRefusedError:
            if time.time() > deadline:
                raise
            time.sleep(RETRY)
