"""A file of broken UTF-16 is refused, as one of broken UTF-8 is."""

import pytest
from harness import Cluster
from harness.steps import read

FILES = {
    "s.dl": ".decl e(x: symbol)",
    "network.toml": 'sources.s.schema = "s.dl"\nviews.e = { from = "s.e", public = true }',
}


@pytest.mark.bug(314)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_broken_utf16_is_refused(trigger):
    with Cluster(FILES) as cluster:
        cluster.register("t", "q", ".decl a(x: symbol) .output a a(x) :- e(x).")
        file = cluster.folder / "e.csv"
        file.write_bytes("x\nvm\ud800a\nvm\ud801a\n".encode("utf-16" if trigger else "utf-8", "surrogatepass"))
        done = cluster.cli("write", "s", "--file", file)
        assert done.returncode != 0, f"it has written {read(cluster, 1)[1]['rows']}"
