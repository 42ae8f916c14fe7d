"""No `apply` succeeds while a gateway that is cut off can still write to a removed source."""

import time

import pytest
from harness.halves import Halves

BASE = '[sources.s]\nschema = "s.dl"\n[views.item]\nfrom = ["s.item"]\npublic = true\n'
FILES = {
    "network.toml": BASE + '[sources.x]\nschema = "s.dl"\n',
    "same.toml": BASE,
    "later.toml": BASE + '[views.more]\nfrom = ["s.item"]\npublic = true\n',
}


@pytest.mark.slow
@pytest.mark.bug(296)
@pytest.mark.parametrize("case", ["trigger", "control"])
def test_no_apply_succeeds_while_a_removal_is_unfenced(case):
    cluster = Halves()
    cluster.define(FILES)
    with cluster:
        cluster.write("x", insert={"item": [[1]]})
        if case == "trigger":
            cluster.part()
            time.sleep(3)

        def apply(name):
            network = cluster.folder / f"{name}.toml"
            done = cluster.cli("apply", network, "--drop-facts", "--url", cluster.url(1), timeout=100)
            return done.returncode

        apply("same")
        if apply("later") == 0:
            write = {"producer": "p", "seq": 1, "insert": {"item": [[2]]}}
            status, answer = cluster.once("source:x", "POST", "/v1/sources/x/transactions", write, url=cluster.url(4))
            assert status in (404, 503), f"apply has succeeded, and a write to what was removed gets {status}: {answer}"
