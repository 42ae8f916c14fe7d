"""As in `cutwater apply network.toml 2>&1 | head -1`. Here the pipe's reader has gone beforehand."""

import os
import subprocess

import pytest
from harness import BINARY, Cluster, eventually
from harness.steps import status

FILES = {"network.toml": "sources.s.schema = 's.dl'\nviews.a.from = 's.a'", "s.dl": ".decl a(x: number)"}


@pytest.mark.bug(567)
def test_a_commands_status_does_not_depend_on_its_reader():
    def unread(*words):
        return subprocess.run([BINARY, *words], stdout=pipe, stderr=pipe, cwd=cluster.folder, env=cluster.access())

    reader, pipe = os.pipe()
    os.close(reader)
    with Cluster(FILES) as cluster:
        cluster.define({"more.toml": FILES["network.toml"] + "\nviews.b.from = 's.a'", "bad.toml": "views.c = 1"})
        for command in (
            "check more.toml",
            "apply more.toml",
            "backup saved",
            "restore saved --data new",
            "init --data d",
        ):
            assert unread(*command.split()).returncode == 0, command
        eventually(lambda: [view["name"] for view in status(cluster)["views"]] == ["a", "b"])
        for command in "check bad.toml", "apply bad.toml", "restore more.toml --data newer":
            assert unread(*command.split()).returncode == 1, command
