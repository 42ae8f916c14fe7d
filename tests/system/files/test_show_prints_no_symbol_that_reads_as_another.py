"""A symbol that begins a line with U+FEFF would be read back without it, so `show` refuses to print it as facts."""

import json

import pytest
from harness import Cluster, eventually

FILES = {"network.toml": "sources.s.schema = 's.dl'", "s.dl": ".decl first, second(a: symbol, b: symbol)"}


@pytest.mark.bug(498)
def test_show_begins_no_line_with_a_byte_order_mark():
    with Cluster(FILES) as cluster:
        cluster.write("s", insert={"first": [["\ufeffa", "b"]], "second": [["a\ufeff", "\ufeffb"]]})
        eventually(lambda: cluster.ok("operator", "GET", "/v1/relations/s/first")["positions"]["s"] == 1)
        refused = cluster.cli("show", "s.first")
        assert (refused.returncode, refused.stdout) == (1, "") and "--json" in refused.stderr
        assert json.loads(cluster.cli("show", "s.first", "--json").stdout)["rows"] == [["\ufeffa", "b"]]
        assert cluster.cli("show", "s.second").stdout == "a\ufeff\t\ufeffb\n"
