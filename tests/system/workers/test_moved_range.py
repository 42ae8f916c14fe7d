"""Workers give the answers of one process."""

import resource

import pytest
from harness import Cluster
from harness.steps import read

SCHEMA = ".decl first, last(pool: symbol, ip: number)"
RULES = f"""{SCHEMA} .input first, last
.decl address(pool: symbol, ip: number) .output address
address(pool, ip) :- first(pool, a), last(pool, b), ip = range(a, b + 1)."""
NETWORK = (
    '[sources.s]\nschema = "s.dl"\n[programs.p]\nrules = "p.dl"\nworkers = %d\nmemory = "64MiB"\n'
    'inputs.first = "s.first"\ninputs.last = "s.last"\n[views.address]\nfrom = "p.address"\npublic = true\n'
)


@pytest.mark.bug(45)
@pytest.mark.parametrize("workers", [1, 2])
def test_a_range_whose_ends_move_at_once_is_not_enumerated_from_the_old_to_the_new(workers):
    resource.setrlimit(resource.RLIMIT_DATA, (3 << 30, 3 << 30))  # So that a worker cannot fill the machine.
    with Cluster({"s.dl": SCHEMA, "p.dl": RULES, "network.toml": NETWORK % workers}, "--replicas", 1) as cluster:
        cluster.register("t", "q", ".decl q(ip: number) .output q q(ip) :- address(_, ip).")
        old = {}
        for start in 10 << 24, 192 << 24, 10 << 24:
            new = {"first": [["a", start]], "last": [["a", start + 2]]}
            status, answer = read(cluster, cluster.write("s", delete=old, insert=new), patience=25)
            assert status == 200 and sorted(answer["rows"]) == [[start + n] for n in range(3)], answer
            old = new
