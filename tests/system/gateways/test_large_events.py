"""Many rows travel as coded chunks, and every reader gets the same JSON, whatever its window."""

from harness import Cluster, events

COLUMNS = "t: symbol, a: symbol, b: symbol, n: number"
# A tenant's first 8 streams have a large window, the next 60 take its `memory`, and the others have a tiny one.
STREAMS = 8 + 64 + 2
NETWORK = """
sources.s.schema = "s.dl"
programs.p = { rules = "p.dl", inputs.fact = ["s.fact"] }
views.copy = { from = "p.copy", tenant_column = "t" }
quotas.default.memory = "4MiB"
"""
FILES = {
    "network.toml": NETWORK,
    "s.dl": f".decl fact({COLUMNS})",
    "p.dl": f".decl fact, copy({COLUMNS}) .input fact .output copy copy(t, a, b, n) :- fact(t, a, b, n).",
}
QUERY = ".decl q(a: symbol, b: symbol, n: number) .output q q(a, b, n) :- copy(_, a, b, n)."


def rows(numbers):
    def text(n):
        return "\x01é" * 20_000 if n % 1500 == 700 else f'a "quoted" \\ 🌊 text,\nwhich is long: {n % 300}'

    return sorted([f"run-{n // 100}", text(n), (-1) ** n * n**5] for n in numbers)


def facts(own):
    return {"fact": [[tenant, *row] for row in own for tenant in ("t", "other")]}


def next_changes(watch):
    changes = next(document["changes"]["q"] for kind, _, document in watch if kind in ("snapshot", "diff"))
    return {sign: sorted(found) for sign, found in changes.items()}


def test_snapshots_and_diffs_of_many_rows_are_the_same_in_every_window():
    before, after = rows(range(3000)), rows(range(3000, 6000))
    with Cluster(FILES, "--replicas", 1, "--gateways", 1, "--shards", 2) as cluster:
        cluster.register("t", "q", QUERY)
        position = cluster.write("s", insert=facts(before))
        assert sorted(cluster.ok("tenant:t", "GET", f"/v1/queries/q/answer?at_least=s:{position}")["rows"]) == before
        watches = [events(cluster.open("tenant:t", "GET", "/v1/watch?queries=q")) for _ in range(STREAMS)]
        read = watches[0], watches[10], watches[-1]
        assert all(next_changes(watch) == {"insert": before, "delete": []} for watch in read)
        cluster.write("s", delete=facts(before), insert=facts(after))
        assert all(next_changes(watch) == {"insert": after, "delete": before} for watch in read)
