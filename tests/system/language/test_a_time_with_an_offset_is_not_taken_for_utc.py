"""`cutwater eval --now` and `at` in a test file heed a time's offset.

A grant ends at 10:00 UTC, and each time is half an hour before.
"""

import subprocess

import pytest
from harness import BINARY

FILES = {
    "s.dl": ".decl grant(user: symbol, ends: number)\n",
    "p.dl": ".decl grant(user: symbol, ends: number)\n.input grant\n.decl live(user: symbol)\n.output live\n"
    "live(u) :- grant(u, e), now() < e.\n",
    "network.toml": '[sources.s]\nschema = "s.dl"\n[programs.p]\nrules = "p.dl"\ninputs.grant = ["s.grant"]\n'
    '[views.live]\nfrom = ["p.live"]\n',
    "s.grant.facts": "ann\t1799056800\n",
}


@pytest.mark.parametrize("command", ["eval", "test"])
@pytest.mark.bug(1033)
@pytest.mark.parametrize(
    "time", ["10:30:00.250+01:00", "10:30:00+01:00", "04:30:00.250-05:00", "09:30:00Z", "09:30:00"]
)
def test_a_time_with_an_offset_is_not_taken_for_utc(time, command, tmp_path):
    time = f"2027-01-04T{time}"
    case = f"load .\ncase a grant lasts until ten\nat {time}\nexpect live\n    live(ann)\n"
    for name, text in (FILES | {"live.test": case}).items():
        (tmp_path / name).write_text(text)
    words = ["eval", "network.toml", "--now", time] if command == "eval" else ["test", "network.toml"]
    done = subprocess.run([BINARY, *words], cwd=tmp_path, capture_output=True, text=True)
    assert done.returncode == 0, f"at {time} the grant is not live: {done.stdout}{done.stderr}"
    if command == "eval":
        assert (tmp_path / "live.csv").read_text() == "ann\n", f"at {time} the grant is not live"
