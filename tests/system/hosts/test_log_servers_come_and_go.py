"""`scale --log-servers` moves the sources' logs to new servers and back, while they take writes."""

import threading

from harness import Cluster, eventually

SOURCES = [f"s{n}" for n in range(4)]
MARKS = ("departed.", "returned.")
FILES = {
    "network.toml": "".join(f'sources.{name}.schema = "s.dl"\n' for name in SOURCES)
    + 'programs.p = { rules = "p.dl", inputs.n = "s*.n" }\n'
    + 'views.derived = { from = "p.m", public = true }\nviews.direct = { from = "s*.n", public = true }',
    "s.dl": ".decl n(x: number)",
    "p.dl": ".decl n, m(x: number) .input n .output m m(x) :- n(x).",
}


def servers_of(cluster):
    return {it["name"]: tuple(it["nodes"]) for it in cluster.ok("operator", "GET", "/v1/status")["sources"]}


def files_of_sources(cluster, server):
    return [path.name for path in cluster.data().glob(f"**/{server}/*-s[0-9].*") if not path.name.startswith(MARKS)]


def test_no_write_is_lost_or_repeated_while_logs_move():
    with Cluster(FILES) as cluster:
        cluster.register("t", "q", ".decl q(x: number) .output q q(x) :- derived(x), direct(x).")
        written, stop = [], threading.Event()

        def write():
            while not stop.is_set():
                seq, source = divmod(len(written), len(SOURCES))
                body = {"producer": "p", "seq": seq + 1, "insert": {"n": [[len(written)]]}}
                name = SOURCES[source]
                answer = cluster.ok(f"source:{name}", "POST", f"/v1/sources/{name}/transactions", body)
                written.append(answer["position"] == seq + 1)

        def scale(count):
            assert cluster.cli("scale", "--log-servers", count).returncode == 0
            before = len(written)
            eventually(lambda: len(written) > before + 2 * len(SOURCES))

        writer = threading.Thread(target=write)
        writer.start()
        try:
            scale(9)
            sets = {("log-3", "log-4", "log-5"), ("log-6", "log-7", "log-8")}
            assert set(servers_of(cluster).values()) == sets
            eventually(lambda: not files_of_sources(cluster, "log-0"))
            scale(3)
            assert set(servers_of(cluster).values()) == {("log-0", "log-1", "log-2")}
            assert files_of_sources(cluster, "log-0")
        finally:
            stop.set()
            writer.join()
        assert all(written)
        cluster.stop()
        cluster.start()
        assert sum(node["role"] == "log" for node in cluster.ok("operator", "GET", "/v1/status")["nodes"]) == 3
        rows = cluster.ok("tenant:t", "GET", "/v1/queries/q/answer")["rows"]
        assert sorted(rows) == [[number] for number in range(len(written))]


def test_a_number_that_makes_no_whole_sets_is_refused():
    with Cluster(FILES) as cluster:
        for count in [0, 4, 18]:
            refusal = cluster.cli("scale", "--log-servers", count)
            assert refusal.returncode != 0 and "a multiple of 3, and at most 15" in refusal.stderr
