"""Signals that have taken effect when the call returns."""

import os
import signal
from collections.abc import Iterable, Iterator
from contextlib import suppress
from glob import glob
from pathlib import Path

from .waiting import wait_for


def children(parent: int) -> list[int]:
    """A supervisor's are its nodes, also those that nodes.json has yet to list."""
    return [pid for pid, _, its_parent in _stats("/proc/[0-9]*/stat") if its_parent == parent]


def send(pids: Iterable[int], number: int) -> None:
    """Signals those that still exist, and then waits as `await_effect` does."""
    pids = list(pids)
    for pid in pids:
        with suppress(ProcessLookupError):
            os.kill(pid, number)
    for pid in pids:
        await_effect(pid, number)


def await_effect(pid: int, number: int) -> None:
    """A thread that is killed or stopped first ends its call to the disk, with the process's locks and ports held."""
    if states := {signal.SIGKILL.value: "ZX", signal.SIGSTOP.value: "ZXTt"}.get(number):
        wait_for(lambda: all(state in states for _, state, _ in _stats(f"/proc/{pid}/task/*/stat")), 20, 0.002)


def _stats(pattern: str) -> Iterator[tuple[int, str, int]]:
    """The id, the state and the parent of each."""
    for file in map(Path, glob(pattern)):
        with suppress(FileNotFoundError, ProcessLookupError):
            state, parent, *_ = file.read_text().rpartition(")")[2].split()
            yield int(file.parent.name), state, int(parent)
