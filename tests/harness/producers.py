"""Making a source forget a tenant's temporary producers."""

import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from typing import Self

import pytest

from .clocks import FAST_CLOCK
from .cluster import Cluster
from .faults import library

CHECKPOINT = "x" * 4096
ROOM = (5 << 20) // (64 + len(CHECKPOINT))
"""So many producers with that checkpoint fill the room of a tenant whose quota `facts` is small."""


def temporary_name() -> str:
    return f"{uuid.uuid4().hex}~made~{time.time_ns() // 1_000_000}"


class CrowdedCluster(Cluster):
    """One in whose source `s` the tenant `t` has many other producers, and whose clocks can be set forward."""

    _seconds = 0

    def __enter__(self) -> Self:
        with pytest.MonkeyPatch.context() as own:
            own.setenv("LD_PRELOAD", library(self, FAST_CLOCK))
            own.setenv("AHEAD", str(self.folder / "ahead"))
            return super().__enter__()

    def write_as(self, name: str) -> str | None:
        """The code of its refusal, if any."""
        body = {"producer": name, "seq": 1, "checkpoint": CHECKPOINT}
        code: str | None = self.call("tenant:t", "POST", "/v1/sources/s/transactions", body)[1].get("code")
        return code

    def fill(self, names: list[str]) -> None:
        with ThreadPoolExecutor(32) as pool:
            assert not any(list(pool.map(self.write_as, names)))

    def _let_minutes_pass(self) -> None:
        self._seconds += 120
        with (self.folder / "ahead").open("ab") as file:
            file.truncate(self._seconds)

    def push_out(self) -> None:
        """Has the source forget every temporary producer that has written so far."""
        names = [temporary_name() for _ in range(ROOM + 1)]
        self._let_minutes_pass()
        self.fill(names[:-1])
        self._let_minutes_pass()
        self.fill(names[-1:])
