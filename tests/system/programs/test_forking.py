"""Programs are forked from a zygote, and are still processes like any other node's."""

import os
import signal
from pathlib import Path

from harness import Cluster, wait_for

NETWORK = {
    "s.dl": ".decl r(x: number)",
    "p.dl": ".decl r, o(x: number) .input r .output o o(x) :- r(x).",
    "network.toml": 'sources.s.schema = "s.dl"\nprograms.p = { rules = "p.dl", inputs.r = "s.r" }',
}


def proc(pid, name):
    return Path(f"/proc/{pid}/{name}").read_text()


def parent(pid):
    return int(proc(pid, "stat").split()[3])


def address_of_code(pid):
    return proc(pid, "stat").split()[25]


def test_only_programs_that_start_together_share_their_addresses_and_no_zygote_stays():
    def pids():
        return {node["name"]: node.get("pid") for node in cluster.nodes()}

    def children():
        return {int(pid) for pid in proc(up, f"task/{up}/children").split()}

    with Cluster(NETWORK) as cluster:
        first = pids()
        up, shared = parent(first["gateway-0"]), address_of_code(first["p-0"])
        assert {name for name, pid in first.items() if address_of_code(pid) == shared} == {"p-0", "p-1"}
        for name, pid in first.items():
            assert (parent(pid), os.getpgid(pid)) == (up, pid)
            as_a_gateways = proc(first["gateway-0"], "cmdline").replace("gateway-0", name)
            assert proc(pid, "cmdline").rstrip("\0") == as_a_gateways.rstrip("\0")

        cluster.signal("p-0", signal.SIGKILL)
        assert wait_for(lambda: pids()["p-0"] not in (None, first["p-0"]))
        assert address_of_code(pids()["p-0"]) != shared
        assert wait_for(lambda: children() == set(pids().values()))
