"""`cutwater recover` finds every row that some replica has whole. In the control one replica is undamaged."""

from pathlib import Path

import pytest
from harness import Cluster, eventually
from harness.recovery import findings, log_folders, recover, restore
from harness.steps import await_floor, read

FILES = {
    "s.dl": ".decl r(n: number, text: symbol)",
    "network.toml": 'sources.s.schema = "s.dl"\nviews.v = { from = "s.r", public = true }',
}
ROWS = 60_000


@pytest.mark.slow
@pytest.mark.parametrize(
    "damaged",
    [pytest.param(3, marks=pytest.mark.bug(269)), 2],
    ids=["trigger", "control"],
)
def test_replicas_that_are_damaged_in_different_places_lose_no_write(damaged):
    def has_compacted(folder):
        """Whether the log begins after the first write, of which only the file of rows is then left."""
        return min(int(file.name.split(".")[1]) for file in folder.glob("source-s.*.state")) > 50

    with Cluster(FILES, "--retention", "2s") as cluster:
        cluster.register("t", "q", ".decl a(n: number) .output a a(n) :- n = count : { v(_, _) }.")
        for part in range(6):
            position = cluster.write("s", insert={"r": [[n, f"{n:0900}"] for n in range(part, ROWS, 6)]})
        folders = [Path(folder) for folder in log_folders(cluster, "s")]
        await_floor(cluster)
        eventually(lambda: all(map(has_compacted, folders)), pause=1)
        cluster.stop()
        for n, folder in enumerate(folders[:damaged], 1):
            file = max(folder.glob("source-s.*.rows"), key=lambda it: it.stat().st_size)
            with file.open("r+b") as rows:
                rows.seek(n * 2**20)
                rows.write(b"\xff" * 64)
        recovered = recover(cluster, "network.toml", *(word for it in folders for word in ("--folder", it)))
        assert not findings(recovered, "writes_lost"), "writes are reported as lost"
        restore(cluster)
        assert read(cluster, position)[1]["rows"] == [[ROWS]]
