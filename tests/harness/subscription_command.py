"""`cutwater subscription`, for a tenant."""

import json
import subprocess
from typing import Any

from .cluster import Cluster
from .command import Command
from .waiting import wait_for

FILES = {
    "network.toml": "sources.s.schema = 's.dl'\nviews.e = { from = 's.e', public = true }",
    "s.dl": ".decl e(x: number)",
}


class SubscriptionCommand:
    """It acts for the tenant `t`, and reads the subscription `s`."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.words = cluster, [cluster.binary, "subscription"]
        self.environment = cluster.access() | {"CUTWATER_TOKEN": cluster.token("tenant:t")}

    def run(self, *words: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run([*self.words, *words], env=self.environment, capture_output=True, text=True, timeout=90)

    def ok(self, *words: str) -> str:
        done = self.run(*words)
        assert done.returncode == 0, done.stderr
        return done.stdout

    def state(self) -> Any:
        return json.loads(self.ok("show", "s"))

    def read(self, *flags: str) -> Command:
        return Command(*self.words, "read", "s", *flags, environment=self.environment)

    def insert(self, *values: int) -> None:
        self.cluster.write("s", insert={"e": [[value] for value in values]})

    def await_ack(self, event: Any) -> None:
        assert wait_for(
            lambda: self.cluster.ok("tenant:t", "GET", "/v1/subscriptions/s")["unchanged_since"] == event["cursor"]
        )


def printed(reader: Command) -> list[Any]:
    return [json.loads(line) for line in reader.said().split("\n")[:-1] if line.startswith('{"')]


def nth(reader: Command, index: int) -> Any:
    assert wait_for(lambda: len(printed(reader)) > index), reader.said()
    return printed(reader)[index]
