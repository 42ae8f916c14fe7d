"""An export that prints no rows does not empty a relation, unless `--allow-empty` is given."""

import pytest
from harness import Cluster
from harness.steps import read

FILES = {
    "s.dl": ".decl waiver(vm: symbol) .decl mark(n: number)",
    "network.toml": 'sources.s.schema = "s.dl"\nviews.waiver = { from = "s.waiver", public = true }',
}
QUERY = ".decl a(x: symbol) .output a a(x) :- waiver(x)."


def rows(cluster):
    return sorted(read(cluster, cluster.write("s", insert={"mark": [[1]]}))[1]["rows"])


@pytest.mark.bug(312)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_an_export_without_rows_empties_no_relation(trigger):
    with Cluster(FILES) as cluster:
        cluster.register("t", "q", QUERY)
        cluster.write("s", insert={"waiver": [["a"], ["b"]]})
        file = cluster.folder / "waiver.csv"
        file.write_text("")
        origin = ("--from", "true") if trigger else ("--file", file)
        done = cluster.cli("write", "s", *origin, "--relation", "waiver", "--replace")
        assert rows(cluster) == [["a"], ["b"]], f"it exited with {done.returncode} and said {done.stderr!r}"
