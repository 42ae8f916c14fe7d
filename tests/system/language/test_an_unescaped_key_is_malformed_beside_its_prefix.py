"""A pointer that lacks a key's escapes is malformed, whatever other keys the object has.

A program reads `json_text(d, "/labels/app/name")`. The labels are `{"app": "shop", "app/name": "db"}`. In the
control the first is `env`.
"""

import pytest
from harness import Cluster, wait_for

FILES = {
    "s.dl": ".decl vm(id: symbol, doc: json)\n",
    "p.dl": ".input vm .decl name(id: symbol, name: symbol) .output name\n"
    'name(id, json_text(d, "/labels/app/name")) :- vm(id, d).\n',
    "network.toml": "sources.s.schema = 's.dl'\nprograms.p = { rules = ['s.dl', 'p.dl'], inputs = 's.*' }\n"
    "views.name.from = 'p.name'\n",
}


@pytest.mark.bug(1195)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_an_unescaped_key_is_malformed_beside_its_prefix(trigger):
    with Cluster(FILES) as cluster:
        labels = {"app" if trigger else "env": "shop", "app/name": "db"}
        cluster.write("s", insert={"vm": [["vm-1", {"labels": labels}]]})
        cluster.ok("operator", "PUT", "/v1/queries/q", ".decl q(n: symbol) .output q q(n) :- name(_, n).")
        assert cluster.ok("operator", "GET", "/v1/queries/q/answer")["rows"] == []
        is_counted = wait_for(lambda: "MALFORMED" in cluster.cli("profile", "p").stdout, 10)
        assert is_counted, "the label has vanished, and nothing says so"
