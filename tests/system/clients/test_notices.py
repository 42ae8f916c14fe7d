"""A watch that waits for a failed program is told so, if it asks."""

import cutwater
from harness import Cluster, events
from harness.typescript import node

MAX = 2**63 - 1
FILES = {
    "network.toml": """sources.s.schema = 's.dl'
programs.p = { rules = ['s.dl', 'p.dl'], inputs.e = 's.e' }
views.o = { from = 'p.o', public = true }""",
    "s.dl": ".decl e(x: number)",
    "p.dl": ".input e .decl o(n: number) .output o o(n) :- n = sum x : { e(x) }.",
}
SCRIPT = """const [url, token] = process.argv.slice(2);
const onWaiting = (notice) => { console.log(JSON.stringify(notice)); process.exit(0); };
await new cutwater.Client(url, token).watch("q", { onWaiting }).next();"""


def watch(cluster, parameters):
    stream = events(cluster.open("tenant:t", "GET", "/v1/watch?queries=q" + parameters))
    return (event for event in stream if event[0] not in ("comment", "progress"))


def test_each_kind_of_watch_is_told_once_and_goes_on():
    with Cluster(FILES) as cluster:
        cluster.register("t", "q", ".decl a(n: number) .output a a(n) :- o(n).")
        live, plain = watch(cluster, "&notices=true"), watch(cluster, "")
        (_, cursor, _), _ = next(live), next(plain)
        cluster.write("s", insert={"e": [[1], [MAX]]})
        kind, no_id, notice = next(live)
        assert (kind, no_id, notice["code"]) == ("waiting", None, "program_failed")
        assert notice["since_cut"] == cluster.ok("operator", "GET", "/v1/status")["programs"][0]["failure"]["cut"]
        resumed, fresh = watch(cluster, f"&notices=true&after={cursor}"), watch(cluster, "&notices=true")
        assert next(resumed) == next(fresh) == ("waiting", None, notice)
        assert node(SCRIPT, cluster.urls()[0], cluster.token("tenant:t"))["sinceCut"] == notice["since_cut"]
        assert cluster.call("tenant:t", "GET", "/v1/watch?queries=q&notices=yes")[0] == 400

        told = []

        def correct(waiting):
            told.append(waiting)
            cluster.write("s", delete={"e": [[MAX]]})

        client = cutwater.Client(cluster.urls(), cluster.token("tenant:t"))
        assert next(client.watch("q", on_waiting=correct)).changes["q"].insert == {(1,)}
        assert told[0] == cutwater.Waiting(**notice)
        for stream in (live, plain, resumed):
            kind, _, diff = next(stream)
            assert (kind, diff["changes"]) == ("diff", {"q": {"insert": [[1]], "delete": [[0]]}})
        assert next(fresh)[0] == "snapshot"
