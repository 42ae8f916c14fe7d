"""Lets the parts of a run agree on its start: shortly after the last of them has loaded, registered and subscribed."""

import socket
import time

from . import AuditError

LEAD = 3  # seconds in which every part hears of the start, and tells its processes
RETRY = 0.5


def agree_on_start(address, part, patience):
    """Part 1 listens at the address. It waits for all the others, and then tells them."""
    (host, port), (index, parts) = address.rsplit(":", 1), part
    try:
        return announce(int(port), parts - 1, patience) if index == 1 else ask(host, int(port), patience)
    except (OSError, ValueError) as error:
        raise AuditError(f"the parts did not meet at {address}: {error}") from None


def announce(port, others, patience):
    with socket.create_server(("", port)) as listener:
        listener.settimeout(patience)
        ready = [listener.accept()[0] for _ in range(others)]
    start = time.time() + LEAD
    for connection in ready:
        with connection:
            connection.sendall(repr(start).encode())
    return start


def ask(host, port, patience):
    deadline = time.time() + patience
    while True:
        try:
            with socket.create_connection((host, port), patience) as connection:
                return float(connection.makefile().read())
        except ConnectionRefusedError:
            if time.time() > deadline:
                raise
            time.sleep(RETRY)
