"""A copy of a program holds its own rules and rows, and not the plan of every other program.

Start a network with a program of one rule, and 20 others that it does not read. With the trigger each of those has
2,000 facts in its text, and without it one. Write nothing. Read the small program's private memory.
"""

import re
import time
from pathlib import Path

import pytest
from harness import Cluster

RULES = ".decl r(x: symbol)\n.input r\n.decl mine(x: symbol)\n.decl o(x: symbol)\n.output o\no(x) :- r(x), mine(x).\n"
MOST_KIB = 4096


def private_kib(pid: int) -> int:
    found = re.search(r"Private_Dirty:\s+(\d+)", Path(f"/proc/{pid}/smaps_rollup").read_text())
    assert found
    return int(found[1])


@pytest.mark.slow
@pytest.mark.bug(1092)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_program_does_not_keep_the_rules_of_all_others(trigger: bool) -> None:
    facts = {"small": 1} | {f"other{n}": 2000 if trigger else 1 for n in range(20)}
    files = {f"{name}.dl": RULES + "".join(f'mine("{name}-{n}").\n' for n in range(facts[name])) for name in facts}
    files["s.dl"] = ".decl r(x: symbol)\n"
    files["network.toml"] = '[sources.s]\nschema = "s.dl"\n' + "".join(
        f'[programs.{name}]\nrules = "{name}.dl"\ninputs.r = "s.r"\n'
        f'[views.{name}]\nfrom = ["{name}.o"]\npublic = true\n'
        for name in facts
    )
    with Cluster(files) as cluster:
        pid, deadline = cluster.node("small-0")["pid"], time.monotonic() + 15
        time.sleep(2)
        while private_kib(pid) > MOST_KIB and time.monotonic() < deadline:
            time.sleep(0.5)
        assert private_kib(pid) <= MOST_KIB, "an idle program of one rule and one fact holds the other programs' rules"
