"""Reads the cluster's list of cuts. With it a diff is timed exactly, even if no stream showed the cut before."""

import asyncio
import json
from contextlib import suppress
from typing import Any

from . import record
from .crew import Setup, Worker

READS_PER_RETENTION = 4


class CutReader(Worker):
    """It reads no more often than the retention demands, so that it adds nothing to the load of most runs."""

    def __init__(self, setup: Setup) -> None:
        super().__init__(setup)
        self.cuts: list[dict[str, Any]] = []
        self.operator, self.turn = self.client("operator", setup.seed), asyncio.Lock()

    async def begin(self, start: float) -> None:
        await super().begin(start)
        self.spawn(self.keep_up())

    async def keep_up(self) -> None:
        while True:
            await asyncio.sleep(self.setup.retention / READS_PER_RETENTION)
            await self.read()

    async def read(self) -> None:
        """Up to about the present: cuts may come faster than requests, so a page of a few is taken for the last."""
        async with self.turn:
            longest = 2
            while True:
                after = f"?after={self.cuts[-1]['cut']}" if self.cuts else ""
                reply = await self.operator.call("GET", f"/v1/cuts{after}")
                if reply.status != 200:  # builds up to 0.5.0 have no such list
                    self.findings.expect("interface", reply.status == 404, f"listing cuts was answered {reply}")
                    return
                self.cuts += (page := json.loads(reply.body))
                if len(page) < longest:
                    return
                longest = len(page)

    async def save(self) -> None:
        with suppress(TimeoutError):
            await asyncio.wait_for(self.read(), self.setup.patience)
        record.save(self.setup.out / "cuts.json.gz", self.cuts)
