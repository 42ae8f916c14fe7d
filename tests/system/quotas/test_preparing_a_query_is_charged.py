"""To prepare a query with parameters counts against its tenant's quotas, and delays no other tenant.

The query has 13 kB. Its recursive rule of 121 atoms permutes its columns, and so is asked for in over a thousand ways.
"""

import random
import string
import threading
import time

import pytest
from harness import Cluster, events

FILES = {
    "s.dl": ".decl e(t: symbol, n: number)",
    "network.toml": 'sources.s.schema = "s.dl"\nviews.e = { from = "s.e", tenant_column = "t" }\n'
    'quotas.default.memory = "16MiB"',
}
CYCLES = [2, 3, 5, 7, 11, 13]


def costly(seed):
    names, rng = list(string.ascii_letters.replace("p", "")[: sum(CYCLES)]), random.Random(seed)
    starts = [sum(CYCLES[:n]) for n in range(len(CYCLES))]
    turned = [
        names[start + (n + 1) % length] for start, length in zip(starts, CYCLES, strict=True) for n in range(length)
    ]
    columns, same = ",".join(f"c{n}:number" for n in range(len(names))), ",".join("n" * len(names))
    key = ",".join("n" if n in starts else "_" for n in range(len(names)))
    atoms = ",".join(f"w({','.join(rng.sample(names, len(names)))})" for _ in range(120))
    return (
        ".param p: number\n"
        + f".decl q, f(n: number) .output q .decl r, w({columns})\n"
        + f"w({same}) :- e(_, n). r({same}) :- e(_, n). f(n) :- e(_, n).\n"
        + f"q(n) :- n = p, r({key}).\n"
        + "".join(f"q(0) :- {';'.join(f'f({n})' for n in range(first, first + 150))}.\n" for first in (0, 150))
        + f"r({','.join(names)}) :- r({','.join(turned)}), {atoms}.\n"
    )


@pytest.mark.bug(1044)
def test_a_query_fails_for_the_work_of_preparing_it():
    with Cluster(FILES | {"network.toml": FILES["network.toml"] + "\nquotas.default.work = 1_000_000"}) as cluster:
        cluster.ok("tenant:t", "PUT", "/v1/queries/big", costly(0))
        status, problem = cluster.call("tenant:t", "POST", "/v1/queries/big/read", {"args": {"p": 1}})
        assert status == 409 and "`work`" in problem["detail"], problem


@pytest.mark.bug(1044)
@pytest.mark.slow
def test_preparing_a_query_stalls_no_other_tenant():
    with Cluster(FILES) as cluster:
        cluster.register("other", "q", ".decl q(n: number) .output q q(n) :- e(_, n).")
        stream, waits = events(cluster.open("tenant:other", "GET", "/v1/watch?queries=q")), []
        assert next(stream)[0] == "snapshot"

        def register():
            for seed in range(3):
                if cluster.call("tenant:t", "PUT", "/v1/queries/big?replace=true", costly(seed))[0] < 300:
                    cluster.call("tenant:t", "POST", "/v1/queries/big/read", {"args": {"p": 1}})

        registering = threading.Thread(target=register)
        registering.start()
        while registering.is_alive():
            began = time.monotonic()
            cluster.append("s", insert={"e": [["other", len(waits)]]})
            next(kind for kind, _, _ in stream if kind == "diff")
            waits.append(round(time.monotonic() - began, 2))
            time.sleep(0.02)
        assert max(waits) < 2, f"another tenant's longest waits for a diff: {sorted(waits)[-4:]} s"
