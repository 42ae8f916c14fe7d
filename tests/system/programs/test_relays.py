"""Relays, on real processes: a network gains them as it grows, and diffs do not depend on them."""

import re
import signal
from itertools import count

import pytest
from harness import Cluster, wait_for


def chain(length):
    inputs = ["s.r", *(f"p{number}.o" for number in range(length))]
    programs = [f'programs.p{number} = {{ rules = "p.dl", inputs.r = "{inputs[number]}" }}' for number in range(length)]
    view = f'views.v = {{ from = "{inputs[-1]}", public = true }}'
    return {
        "s.dl": ".decl r, unread(x: number)",
        "p.dl": ".decl r, o(x: number) .input r .output o o(x) :- r(x).",
        "network.toml": "\n".join(['sources.s.schema = "s.dl"', *programs, view]),
    }


@pytest.mark.timeout(300)
def test_a_network_that_grows_gains_a_relay_and_does_without_it_while_it_is_paused_or_dead(tmp_path):
    numbers = count()

    def skipped():
        found = re.search(r"\ncutwater_skipped_cuts_total\S* (\d+)", cluster.ok("operator", "GET", "/metrics"))
        return int(found[1]) if found else 0

    def is_skipping():
        before = skipped()
        return wait_for(lambda: cluster.write("s", insert={"unread": [[0]]}) and skipped() > before, 5)

    def check_a_write():
        position = cluster.write("s", insert={"r": [[last := next(numbers)]]})
        rows = cluster.ok("tenant:t", "GET", f"/v1/queries/q/answer?at_least=s:{position}")["rows"]
        assert sorted(rows) == [[number] for number in range(last + 1)]

    # With one copy of each program, no standby can hide a reader that waits for the relay.
    with Cluster(chain(15), "--replicas", "1") as cluster:
        assert not cluster.nodes("relay")
        cluster.register("t", "q", ".decl q(x: number) .output q q(x) :- v(x).")
        for name, text in chain(16).items():
            (tmp_path / name).write_text(text)
        assert cluster.cli("apply", tmp_path / "network.toml").returncode == 0
        for fault in signal.SIGSTOP, signal.SIGKILL:
            assert wait_for(is_skipping)
            cluster.signal("relay-0-0", fault)
            check_a_write()
            if fault == signal.SIGSTOP:
                cluster.signal("relay-0-0", signal.SIGCONT)
        assert wait_for(is_skipping)
        check_a_write()
