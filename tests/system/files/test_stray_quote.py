"""A bad line of a file changes nothing."""

import pytest
from harness import Cluster, network, settled
from harness.steps import run


@pytest.mark.bug(34)
def test_a_quote_that_is_never_closed_takes_no_rows_from_a_replacement(tmp_path):
    file, lines = tmp_path / "blocked.csv", [f"{n},scanner\n" for n in range(1000)]
    with Cluster(network("blocked(id: number, reason: symbol)")) as cluster:
        file.write_text("".join(lines))
        run(cluster, "write", "db", "--file", file, "--replace")
        lines[2] = '2,"see ticket 7\n'
        file.write_text("".join(lines))
        assert cluster.cli("write", "db", "--file", file, "--replace").returncode != 0
        assert settled(cluster, "blocked") == [(n, "scanner") for n in range(1000)]
