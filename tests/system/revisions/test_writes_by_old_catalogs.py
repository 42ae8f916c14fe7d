"""A revision holds for the writes of a gateway that has missed it, and leaves earlier writes as they were."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import Cluster, events, eventually
from harness.command import start
from harness.faults import url
from harness.steps import run


def network(alone):
    return f'[sources.s]\nschema = "s.dl"\nalone = {alone}\n[views.hole]\nfrom = "s.hole"\npublic = true\n'


FILES = {
    "s.dl": ".decl hole(port: number)\n",
    "both.dl": ".decl hole, other(port: number)\n",
    "network.toml": network("false") + '[sources.x]\nschema = "both.dl"\n',
    "alone.toml": network("true"),
    "no-relation.toml": network("false") + '[sources.x]\nschema = "s.dl"\n',
    "no-source.toml": network("false"),
}
REMOVALS = pytest.mark.parametrize(("file", "refusal"), [("no-relation.toml", 400), ("no-source.toml", 404)])


def apply_without_third(cluster, file):
    """The third host's nodes then go on. Its supervisor stays paused, so they do not get the catalog."""
    nodes = [node["pid"] for node in cluster.nodes(host=3)]
    for pid in [cluster.ups[3].pid, *nodes]:
        os.kill(pid, signal.SIGSTOP)
    run(cluster, "apply", cluster.folder / file, "--url", url(1))
    for pid in nodes:
        os.kill(pid, signal.SIGCONT)


def post_to_third(cluster, source, endpoint, body):
    """The first answer that is not 503, from before its supervisor goes on if there is one."""
    request = (f"source:{source}", "POST", f"/v1/sources/{source}/{endpoint}", body)
    early = [cluster.once(*request, url=url(3)) for _ in range(3)]
    os.kill(cluster.ups[3].pid, signal.SIGCONT)
    return next((answer for answer in early if answer[0] not in (503, None)), None) or cluster.call(
        *request, url=url(3)
    )


@pytest.mark.bug(296)
def test_a_source_that_is_alone_is_so_at_every_gateway():
    with Cluster(FILES, "--shards", 1, hosts=3) as cluster:
        cluster.register("t", "q", ".decl q(port: number) .output q q(p) :- hole(p).")
        apply_without_third(cluster, "alone.toml")
        before = cluster.ok("tenant:t", "GET", "/v1/queries/q/answer", url=url(1))
        both = [{"insert": {"hole": [[22]]}}, {"delete": {"hole": [[22]]}}]
        status, written = post_to_third(cluster, "s", "batches", {"producer": "p", "seq": 1, "transactions": both})
        assert status == 200, written

        def diffs():
            seen = []
            with cluster.open("tenant:t", "GET", f"/v1/watch?queries=q&after={before['cursor']}", url=url(1)) as watch:
                for kind, cursor, event in events(watch):
                    if kind == "diff":
                        seen.append((event["changes"]["q"], event.get("cause", {}).get("position")))
                    if cursor and event["positions"]["s"] >= written["position"]:
                        return {"seen": seen}
            return None

        assert eventually(diffs)["seen"] == [
            ({"insert": [[22]], "delete": []}, written["first"]),
            ({"insert": [], "delete": [[22]]}, written["position"]),
        ]


@pytest.mark.bug(296)
@REMOVALS
def test_no_gateway_writes_to_what_has_been_removed(file, refusal):
    with Cluster(FILES, "--shards", 1, hosts=3) as cluster:
        apply_without_third(cluster, file)
        write = {"producer": "p", "seq": 1, "insert": {"other": [[1]]}}
        assert post_to_third(cluster, "x", "transactions", write)[0] == refusal


@pytest.mark.bug(296)
def test_no_gateway_lists_the_views_of_an_earlier_revision():
    with Cluster(FILES | {"hidden.toml": '[sources.s]\nschema = "s.dl"\n'}, "--shards", 1, hosts=3) as cluster:
        apply_without_third(cluster, "hidden.toml")
        eventually(lambda: "no cuts" not in str(cluster.once(None, "GET", "/readyz", url=url(3))))
        assert cluster.once("tenant:t", "GET", "/v1/views", url=url(3))[0] == 503
        os.kill(cluster.ups[3].pid, signal.SIGCONT)
        assert cluster.ok("tenant:t", "GET", "/v1/views", url=url(3)) == []


@pytest.mark.bug(296)
@REMOVALS
def test_a_retry_gets_its_position_though_its_relation_has_been_removed(file, refusal):
    with Cluster(FILES, "--shards", 1) as cluster:

        def write(seq, port):
            body = {"producer": "p", "seq": seq, "insert": {"other": [[port]]}}
            return cluster.call("source:x", "POST", "/v1/sources/x/transactions", body)

        first = write(1, 22)
        run(cluster, "apply", cluster.folder / file, "--drop-facts")
        assert first[0] == 200
        assert write(1, 22) == first
        assert [write(1, 23)[0], write(2, 23)[0]] == [409, refusal]
        assert cluster.ok("source:x", "GET", "/v1/sources/x/producers/p")["position"] == 1


@pytest.mark.bug(296)
@pytest.mark.parametrize(("relation", "status"), [("hole", 200), ("other", 400)])
def test_a_write_in_flight_is_judged_by_the_revision_that_overtakes_it(relation, status):
    with Cluster(FILES, "--shards", 1) as cluster, ThreadPoolExecutor() as pool:

        def write():
            body = {"follows": {"s": 1}, "insert": {relation: [[1]]}}
            while True:
                answer = cluster.once("source:x", "POST", "/v1/sources/x/transactions", body)
                if answer[1].get("code") != "not_reached":
                    return answer

        waiting = pool.submit(write)
        time.sleep(0.5)  # Nothing shows that a write waits at its log.
        run(cluster, "apply", cluster.folder / "no-relation.toml")
        cluster.write("s")
        assert waiting.result()[0] == status, waiting.result()


@pytest.mark.bug(296)
def test_a_revision_that_is_not_ready_makes_no_source_alone():
    new = network("true") + '[sources.new]\nschema = "s.dl"\n'
    with Cluster(FILES | {"new.toml": new}, "--shards", 1, hosts=3) as cluster:
        cluster.crash(3)  # A new source waits for all three replicas.
        cluster.write("s")
        applying = start(cluster, "apply", cluster.folder / "new.toml", "--url", url(1))
        eventually(lambda: "revision 2 is being built" in cluster.cli("status", "--url", url(1)).stdout)

        def post(endpoint, body):
            return cluster.call("source:s", "POST", f"/v1/sources/s/{endpoint}", body, url=url(1))

        assert post("batches", {"producer": "p", "seq": 1, "transactions": [{}] * 40_000})[0] == 200
        assert post("transactions", {})[1].keys() & {"position", "alone"} == {"position"}
        cluster.launch(3)
        assert applying.process.wait(120) == 0, applying.said()
        assert post("transactions", {})[1]["alone"]
