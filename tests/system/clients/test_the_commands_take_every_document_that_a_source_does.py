"""A document that a source takes can also be previewed, written from a file of transactions, and used in a test.

A document is written over HTTP, and then given to a command.
- `preview`: its first key is `$serde_json::private::RawValue`. In the control the key is `a`.
- `write` and `test`: it has 128 levels. In the control it has 100.
"""

import pytest
from harness import Cluster, network


@pytest.mark.bug(1175)
@pytest.mark.parametrize("way", ["preview", "write", "test"])
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_the_commands_take_every_document_that_a_source_does(trigger, way):
    key, levels = ("$serde_json::private::RawValue", 128) if trigger else ("a", 100)
    document = f'{{"{key}":"1"}}' if way == "preview" else "[" * levels + "]" * levels
    body = f'{{"insert":{{"item":[[1,{document}]]}}}}'
    with Cluster(network("item(id: number, d: json)")) as cluster:
        cluster.ok("source:db", "POST", "/v1/sources/db/transactions", body.encode())
        cluster.define({"log.json": body, "log.test": "case it is read\nwrite db log.json\n"})
        write = ["write", "db", "--file", cluster.folder / "log.json"]
        words = {"preview": [*write, "--preview"], "write": write, "test": ["test", cluster.folder / "network.toml"]}
        done = cluster.cli(*words[way])
        assert done.returncode == 0, done.stdout + done.stderr
