"""Many queries, each for the first k of its own small group, fit a small `memory`, also after a restart."""

import pytest
from harness import Cluster
from harness.steps import ended, read

GROUPS = 150
FILES = {
    "s.dl": ".decl score(t: symbol, team: number, vm: number, points: number)",
    "network.toml": 'sources.s.schema = "s.dl"\nviews.score = { from = "s.score", tenant_column = "t" }\n'
    'quotas.default.memory = "1MiB"',
}
HEAD = ".decl q(vm: number) .output q q(vm) :- "
CONSTANT = "score(_, GROUP, vm, s), count : { score(_, GROUP, _, t), t > s } < 3."
RENAMED = "score(_, g, vm, s), g = GROUP, n = count : { score(_, g, _, t), t > s }, r = n + 1, r < 4."


@pytest.mark.parametrize("body", [CONSTANT, RENAMED], ids=["constant-group", "renamed-count"])
def test_many_small_ranks_fit(body):
    names = [f"q{group}" for group in range(GROUPS)]
    with Cluster(FILES) as cluster:
        for group, name in enumerate(names):
            cluster.register("t", name, HEAD + body.replace("GROUP", str(group)))
        rows = [["t", group, n, n] for group in range(GROUPS) for n in range(4)]
        assert not ended(cluster, cluster.write("s", insert={"score": rows}), names)
        cluster.stop()
        cluster.start()
        position = cluster.write("s", insert={"score": [["t", group, 9, 9] for group in range(GROUPS)]})
        lost = ended(cluster, position, names)
        assert not lost, f"{len(lost)} queries have ended: {read(cluster, position, lost[0])[1]['detail']}"
