"""`drain` waits through a restart of the whole cluster, as the drain itself goes on."""

import subprocess
from contextlib import suppress

import pytest
from harness import eventually
from harness.hosts import Hosts


@pytest.mark.bug(376)
def test_the_command_waits_while_no_gateway_serves():
    with Hosts() as cluster:

        def begin():
            words = [cluster.binary, "drain", "127.0.0.3"]
            drain = subprocess.Popen(words, env=cluster.access(), stderr=subprocess.PIPE, text=True)
            # It says so once the drain is recorded.
            return "with 2 hosts left" in drain.stderr.readline() and drain

        cluster.add()
        drain = eventually(begin)
        cluster.crash()
        with suppress(subprocess.TimeoutExpired):
            drain.wait(8)
        cluster.start()
        assert drain.wait(120) == 0, drain.stderr.read()
        cluster.add()
