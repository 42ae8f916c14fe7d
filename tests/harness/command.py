"""A program that runs beside a test."""

import os
import subprocess
import sys
import tempfile
from collections.abc import Mapping
from pathlib import Path

from .cluster import ROOT, Cluster


class Command:
    """Runs until the test ends, with its output and its errors in one file."""

    def __init__(self, *words: object, environment: Mapping[str, str]) -> None:
        descriptor, name = tempfile.mkstemp(prefix="command-", suffix=".log")
        self.output = Path(name)
        self.process = subprocess.Popen([*map(str, words)], env=environment, stdout=descriptor, stderr=descriptor)
        os.close(descriptor)

    def said(self) -> str:
        return self.output.read_text(errors="replace")

    def has_ended(self) -> bool:
        return self.process.poll() is not None

    def signal(self, number: int) -> None:
        self.process.send_signal(number)


def start(cluster: Cluster, *words: object, **environment: str) -> Command:
    """Starts a command of `cutwater` against the cluster."""
    return Command(cluster.binary, *words, environment=cluster.access() | environment)


def start_agent(cluster: Cluster, url: str) -> Command:
    """Starts the quarantine example's agent as the operator, with the state that an earlier one has left."""
    environment = {"CUTWATER_TOKEN": cluster.token("operator"), "PYTHONPATH": str(ROOT / "clients/python/src")}
    words = [sys.executable, ROOT / "examples/quarantine/agent.py", cluster.folder / "agent.db", "--url", url]
    return Command(*words, environment=os.environ | environment)
