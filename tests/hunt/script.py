"""The command line and the exit status of a hunt that is run as `NAME.py BINARY PORT SEED …`.

It exits with 0 if every promise held, 1 if one is broken, and 2 if it could not tell.
"""

import os
import sys
import traceback
from collections.abc import Mapping
from pathlib import Path
from typing import Any, NoReturn

import harness

BINARY, PORT = str(Path(sys.argv[1]).resolve()), int(sys.argv[2])


class Cluster(harness.Cluster):
    """One of the command line's binary, by default on its port."""

    def __init__(self, files: Mapping[str, str], *flags: object, hosts: int = 1, port: int = PORT) -> None:
        super().__init__(files, *flags, hosts=hosts, port=port, binary=BINARY)


def holds(why: object) -> NoReturn:
    print("holds:", why)
    sys.exit(0)


def broken(why: object) -> NoReturn:
    print("BROKEN:", why)
    sys.exit(1)


def unclear(why: object) -> NoReturn:
    print("UNCLEAR:", why)
    sys.exit(2)


def end_unclear(*error: Any) -> NoReturn:
    traceback.print_exception(*error)
    print("UNCLEAR: the script failed", flush=True)
    os._exit(2)


sys.excepthook = end_unclear
