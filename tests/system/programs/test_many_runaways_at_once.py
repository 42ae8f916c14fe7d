"""More runaways than can be found one by one stop no other tenant, though no write of their own has set them off."""

import signal

import pytest
from harness import Cluster, eventually, wait_for
from harness.steps import failure, is_served, read, run, status

BAD = {f"bad{n}" for n in range(24)}
FILES = {
    "network.toml": """sources.s.schema = "s.dl"
        programs.p = { rules = ["s.dl", "p.dl"], inputs = { e = "s.e", on = "s.on" }, memory = "4MiB" }
        views.o = { from = "p.o", tenant_column = "t" }""",
    "s.dl": ".decl e(t: symbol, x: number) .decl on(x: number)",
    "p.dl": ".input e, on .decl o(t: symbol, x: number) .output o o(t, i) :- e(t, x), on(_), i = range(0, x).",
}


@pytest.mark.bug(334)
@pytest.mark.timeout(300)
@pytest.mark.parametrize("is_restored", [False, True], ids=["a common row", "a load"])
def test_they_wait_alone_and_return(is_restored):
    def waiting():
        return {it["tenant"] for it in status(cluster)["programs"][0].get("waiting_tenants", [])}

    with Cluster(FILES) as cluster:
        for tenant in ("t", "bad7"):
            cluster.register(tenant, "q", ".decl a(x: number) .output a a(x) :- o(_, x).")
        bad = [[tenant, 10**12] for tenant in sorted(BAD)]
        assert is_served(cluster, cluster.write("s", insert={"e": [["t", 1], ["bad7", 1], *bad]}))
        if is_restored:
            for node in cluster.nodes("program"):
                cluster.signal(node["name"], signal.SIGSTOP)
        position = cluster.write("s", insert={"on": [[1]]})
        if is_restored:
            run(cluster, "backup", cluster.folder / "backup")
            cluster.crash()
            cluster.restore(cluster.folder / "backup")
            position = cluster.write("s", insert={"e": [["other", 1]]})
        eventually(lambda: failure(cluster) or is_served(cluster, position, patience=0, timeout=2), 120)
        assert not failure(cluster), "the program has failed for all"
        assert read(cluster, position)[1]["rows"] == [[0]]
        assert wait_for(lambda: waiting() == BAD, 60)

        position = cluster.write("s", delete={"e": bad})
        assert read(cluster, position, tenant="bad7")[1]["rows"] == [[0]]
