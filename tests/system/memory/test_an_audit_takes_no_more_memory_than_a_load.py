"""An audit keeps to the memory that the manual gives a load.

A source has 300 MB of documents, and a program of 16 MiB reads only their ids. Its copies go on from their images after
a kill, and so audit themselves within two minutes. Neither process may take over eight times `memory`, and 64 MiB for
itself.
"""

import base64
import os
import re
from pathlib import Path

import pytest
from harness import Cluster, eventually
from harness.steps import read

MIB = 1 << 20
DECLARATION = ".decl document(id: number, text: symbol)\n"
FILES = {
    "network.toml": """sources.s.schema = "s.dl"
        programs.p = { rules = "p.dl", inputs = "s.*", memory = "16MiB" }
        views.last = { from = "p.last", public = true }""",
    "s.dl": DECLARATION,
    "p.dl": DECLARATION
    + """.input document .decl page(id: number, n: number) .decl last(id: number, n: number) .output last
    page(id, n) :- document(id, _), n = range(0, 50).
    last(id, m) :- document(id, _), m = max n : { page(id, n) }.""",
}
COPIES = "p-0", "p-1"


def images(cluster, copy):
    return list(Path(cluster.node(copy)["dir"]).glob("image.*"))


def peak(cluster, copy):
    status = Path(f"/proc/{cluster.node(copy)['pid']}/status").read_text()
    return int(re.search(r"VmHWM:\s+(\d+)", status)[1]) * 1024


@pytest.mark.slow
@pytest.mark.disk
@pytest.mark.bug(1045)
@pytest.mark.timeout(420)
def test_an_audit_takes_no_more_memory_than_a_load():
    with Cluster(FILES, "--retention", "5s") as cluster:
        cluster.register("t", "q", ".decl a(n: number) .output a a(n) :- n = count : { last(_, _) }.")
        for first in range(0, 3000, 30):
            rows = [[n, base64.b85encode(os.urandom(80_000)).decode()] for n in range(first, first + 30)]
            position = cluster.write("s", insert={"document": rows})
        assert read(cluster, position)[1]["rows"] == [[3000]]

        eventually(lambda: all(any(it.name.count(".") == 1 for it in images(cluster, copy)) for copy in COPIES), 120)
        for copy in COPIES:
            cluster.signal(copy)

        position = cluster.write("s", insert={"document": [[3000, "short"]]})
        assert read(cluster, position)[1]["rows"] == [[3001]]
        eventually(lambda: "goes on from an image" in cluster.log())
        ends = "that it has derived from scratch|gives up an audit|loads again"
        eventually(lambda: re.search(ends, cluster.log()), 240)
        assert "gives up an audit" not in cluster.log()
        peaks = {copy: peak(cluster, copy) // MIB for copy in COPIES}

    assert max(peaks.values()) <= 8 * 16 + 64, f"copies of a program of 16 MiB have taken {peaks} MiB"
