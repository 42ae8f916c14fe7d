"""A `range` is not enumerated where its rule's other literals make that needless."""

import pytest
from harness import Cluster, eventually
from harness.steps import ended, read, status

SCHEMA = ".decl span(name: symbol, n: number) .decl most, ip(n: number) .decl tenant(name: symbol)\n"
HEAD = ".decl answer(name: symbol, i: number) .output answer answer(s, i) :- "


def cluster_with(work, more="", files=None):
    network = f'sources.s.schema = "s.dl"\nquotas.default.work = {work}\n{more}'
    for name in "span", "most", "ip", "tenant":
        network += f'views.{name} = {{ from = "s.{name}", public = true }}\n'
    return Cluster({"network.toml": network, "s.dl": SCHEMA} | (files or {}), "--replicas", 1)


@pytest.mark.bug(216)
def test_an_interval_join_after_a_range_stays_cheap():
    """A test compares the interval's atom with the row in hand, which does not make that atom the range's guard."""
    files = {
        "s.dl": """.decl lease(t: symbol, user: symbol, from: number, to: number)
            .decl block(t: symbol, owner: symbol, first: number, last: number)""",
        "network.toml": """sources.s.schema = "s.dl"
            views.lease = { from = "s.lease", tenant_column = "t" }
            views.block = { from = "s.block", tenant_column = "t" }""",
    }
    rules = """.decl stray(ip: number) .output stray
        stray(ip) :- lease(_, user, from, to), ip = range(from, to),
            block(_, owner, first, last), first <= ip, ip <= last, owner != user."""
    with Cluster(files, "--replicas", 1) as cluster:
        cluster.register("t", "q", rules)
        blocks = [["t", f"u{n}", 256 * n, 256 * n + 255] for n in range(5000)]
        leases = [["t", f"u{n}", 256 * n, 256 * n + 32] for n in range(5000)] + [["t", "u1", 7, 8]]
        code, answer = read(cluster, cluster.write("s", insert={"block": blocks, "lease": leases}), patience=120)
        assert code == 200 and answer["rows"] == [[7]], answer


@pytest.mark.bug(216)
@pytest.mark.parametrize(
    ("body", "writes", "rows"),
    [
        pytest.param(
            "span(s, n), " + "".join(f's != "reserved-{n}", ' for n in range(90)) + "most(m), n <= m, i = range(0, n).",
            [{"most": [[100]], "span": [["a", 1]]}, {"span": [["b", 10**12]]}],
            [["a", 0]],
            id="a test in a long rule excludes the row",
        ),
        pytest.param(
            "tenant(s), ip(i), i = range(0, 4294967296).",
            [{"ip": [[7]]}, {"tenant": [["a"]]}],
            [["a", 7]],
            id="an atom could be scanned",
        ),
    ],
)
def test_a_needless_range_ends_no_query(body, writes, rows):
    with cluster_with(1_000_000) as cluster:
        cluster.register("t", "q", HEAD + body)
        for write in writes:
            position = cluster.write("s", insert=write)
            assert not ended(cluster, position, ["q"]), "the query has ended"
        assert read(cluster, position)[1]["rows"] == rows


@pytest.mark.timeout(300)
@pytest.mark.bug(216)
def test_a_row_that_an_unconnected_atom_excludes_fails_no_program_and_ends_no_query():
    rule = HEAD + "span(s, n), most(m), n <= m, i = range(0, n)."
    workers = {"alone": 1, "shared": 2}
    programs = "".join(
        f'programs.{name} = {{ rules = "p.dl", memory = "64MiB", workers = {count}, '
        'inputs = { span = "s.span", most = "s.most" } }\n'
        f'views.{name} = {{ from = "{name}.answer", public = true }}\n'
        for name, count in workers.items()
    )

    def is_right(tenant, position, timeout=40):
        code, answer = read(cluster, position, tenant=tenant, patience=0, timeout=timeout)
        return code == 200 and sorted(answer["rows"]) == [["a", 0], ["a", 1], ["a", 2]]

    def outcome(name, position):
        if any(node["name"].startswith(name) and node["health"] == "failed" for node in status(cluster)["nodes"]):
            return "failed"
        return "served" if is_right(name, position, timeout=2) else None

    with cluster_with(20_000_000, programs, {"p.dl": f"{SCHEMA}.input span, most\n{rule}"}) as cluster:
        cluster.register("direct", "q", rule)
        for name in workers:
            cluster.register(name, "q", f"{HEAD}{name}(s, i).")
        first = cluster.write("s", insert={"most": [[100]], "span": [["a", 3]]})
        assert all(is_right(tenant, first) for tenant in ["direct", *workers])
        second = cluster.write("s", insert={"span": [["b", 10**12]]})
        outcomes = {eventually(lambda name=name: outcome(name, second), 120) for name in workers}
        assert outcomes == {"served"} and is_right("direct", second), "the excluded row has done harm"
