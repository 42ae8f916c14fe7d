"""A case can be at the last second of 9999, the usual "never".

A case has `at 9999-12-31T23:59:59Z`. In the control the year is 9998.
"""

import subprocess

import pytest
from harness import BINARY, network


@pytest.mark.bug(1176)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_test_can_be_at_the_end_of_time(trigger, tmp_path):
    case = f"case for ever\n+ db.vm(a)\nat {9998 + trigger}-12-31T23:59:59Z\nexpect vm\n    vm(a)\n"
    for name, text in (network("vm(name: symbol)") | {"a.test": case}).items():
        (tmp_path / name).write_text(text)
    done = subprocess.run([BINARY, "test", tmp_path / "network.toml"], capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
