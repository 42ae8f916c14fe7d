"""Reproductions of bugs on real processes. Each is a script that exits with 0 if its promise holds: see bugs/kit.py."""

import os
import subprocess
import sys

import pytest
from harness import BINARY, PORT, ROOT

FOLDER = ROOT / "tests/bugs"
HOLDS = 0


def scripts(folder):
    found = sorted((FOLDER / folder).glob("[0-9]*.py"))
    return [pytest.param(script, id=script.stem, marks=pytest.mark.bug(number(script))) for script in found]


def number(script):
    return int(script.name.split("_")[0])


def reproduce(script):
    if os.getuid() != 0:
        pytest.skip("these scripts need root")
    environment = os.environ | {"PYTHONPATH": str(FOLDER), "PYTHONDONTWRITEBYTECODE": "1"}
    return subprocess.call([sys.executable, "-u", script, BINARY, str(PORT)], cwd=ROOT, env=environment)


@pytest.mark.timeout(300)
@pytest.mark.parametrize("script", scripts(""))
def test_the_promise_holds(script):
    assert reproduce(script) == HOLDS
