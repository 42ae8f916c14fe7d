"""What ends an acknowledged cursor, and what does not."""

import time

import pytest
from harness import Cluster, HarnessError
from harness.steps import FAILING, await_failure, await_floor, read, run

NETWORK = '[sources.s]\nschema = "s.dl"\n[views.e]\nfrom = "s.e"\npublic = true\n'
FILES = {"network.toml": NETWORK, "s.dl": ".decl e(x: number)\n"}
COPY = ".decl a(x: %s) .output a a(x) :- %s(x)."


def cursor_at(cluster, position, query="q"):
    status, answer = read(cluster, position, query)
    if status != 200:
        raise HarnessError(f"{query} answers {status}: {answer}")
    return answer["cursor"]


def resumed(cluster, query="q"):
    """The status of a watch from the acknowledged cursor."""
    with cluster.open("tenant:t", "GET", f"/v1/watch?queries={query}&after=acked") as response:
        return response.status


@pytest.mark.bug(107)
def test_it_is_gone_after_a_restore_also_once_the_floor_has_risen(tmp_path):
    with Cluster(FILES, "--retention", "2s") as cluster:
        cluster.register("t", "q", COPY % ("number", "e"))
        cluster.ok("tenant:t", "POST", "/v1/acks", {"queries": ["q"], "cursor": cursor_at(cluster, 0)})
        run(cluster, "backup", tmp_path / "saved")
        cluster.restore(tmp_path / "saved")
        for _ in range(2):
            await_floor(cluster)
            assert cluster.call("tenant:t", "GET", "/v1/watch?queries=q&after=acked")[0] == 410


@pytest.mark.bug(86)
def test_it_outlasts_diffs_beyond_the_quota_of_history():
    files = {"network.toml": NETWORK + '[quotas.default]\nhistory = "1MiB"\n', "s.dl": ".decl e(x: symbol)\n"}
    with Cluster(files) as cluster:
        cluster.register("t", "q", COPY % ("symbol", "e"))
        cursor = cursor_at(cluster, cluster.write("s", insert={"e": [["first"]]}))
        cluster.ok("tenant:t", "POST", "/v1/acks", {"queries": ["q"], "cursor": cursor})
        rows = {"e": [[f"{n:0100}"] for n in range(2000)]}
        for _ in range(6):
            cursor_at(cluster, cluster.write("s", insert=rows))
            cursor_at(cluster, cluster.write("s", delete=rows))
        time.sleep(3)  # Nothing shows when the history has been trimmed.
        assert resumed(cluster) == 200


@pytest.mark.bug(87)
@pytest.mark.slow
def test_it_outlasts_an_acknowledgement_within_a_programs_gap():
    program = (
        '[programs.p]\nrules = "p.dl"\ninputs.e = "s.e"\nmemory = "8MiB"\n[views.o]\nfrom = "p.o"\npublic = true\n'
    )
    with Cluster(FILES | {"network.toml": NETWORK + program, "p.dl": FAILING % -1}, "--retention", "3s") as cluster:
        for view in "eo":
            cluster.register("t", view, COPY % ("number", view))
        good = cursor_at(cluster, cluster.write("s", insert={"e": [[1]]}), "o")
        cluster.ok("tenant:t", "POST", "/v1/acks", {"queries": ["e", "o"], "cursor": good})
        position = cluster.write("s", insert={"e": [[-1]]})
        await_failure(cluster)
        cluster.call(
            "tenant:t", "POST", "/v1/acks", {"queries": ["e", "o"], "cursor": cursor_at(cluster, position, "e")}
        )
        cursor_at(cluster, cluster.write("s", delete={"e": [[-1]]}), "o")
        for _ in range(2):
            await_floor(cluster)
        assert resumed(cluster, "o") == 200
