"""Reproductions of bugs on real processes, side by side. Those of bugs/open are expected to fail.

Each is a script that exits with 0 if its promise holds: see bugs/kit.py. It gets namespaces of its own, so that it has
all ports and leaves no process or mount behind. That takes root.

With BUGS=kafka it runs those of bugs/kafka instead, which need a binary with that feature: see scripts/test-kafka.
Those of bugs/by-hand are slow or must win a race, and are not run here.
"""

import os
import re
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor

import pytest
from cluster import BINARY, ROOT

FOLDER = ROOT / "tests/bugs"
SELECTED = FOLDER / os.environ.get("BUGS", "")
FIXED, OPEN = (sorted(folder.glob("[0-9]*.py")) for folder in (SELECTED, SELECTED / "open"))
# A script that fails may wait for minutes. One of an open bug is not given that long.
SECONDS = {**dict.fromkeys(FIXED, 300), **dict.fromkeys(OPEN, 120)}
AT_ONCE = max(1, (os.cpu_count() or 1) // 3)
NAMESPACES = ["unshare", "--net", "--pid", "--mount-proc", "--kill-child"]
WITH_LOOPBACK = ["sh", "-c", 'ip link set lo up && "$@"; exit $?', "sh"]
# A race need not show each time.
KNOWN_ISSUE = pytest.mark.xfail(reason="a known issue: see the README", strict=False)


def reproduce(script, folder):
    command = [*NAMESPACES, *WITH_LOOPBACK, sys.executable, script, BINARY, "21000"]
    environment = os.environ | {"PYTHONPATH": str(FOLDER), "PYTHONDONTWRITEBYTECODE": "1", "TMPDIR": str(folder)}
    try:
        ran = subprocess.run(command, cwd=ROOT, env=environment, capture_output=True, timeout=SECONDS[script])
        return ran.returncode, (ran.stdout + ran.stderr).decode(errors="replace")
    except subprocess.TimeoutExpired:
        return None, f"it gave no verdict in {SECONDS[script]} s"
    finally:
        shutil.rmtree(folder, ignore_errors=True)


@pytest.fixture(scope="module")
def outcomes(request):
    """Starts every script that has been selected."""
    if subprocess.run([*NAMESPACES, *WITH_LOOPBACK, "true"], capture_output=True).returncode != 0:
        pytest.skip("the reproductions of bugs need root, and `ip`")
    selected = [item.callspec.params["script"] for item in request.session.items if "outcomes" in item.fixturenames]
    with ThreadPoolExecutor(AT_ONCE) as pool:
        yield {script: pool.submit(reproduce, script, open_folder()) for script in selected}


def open_folder():
    """A new folder that a Postgres, which does not run as root, can reach too."""
    folder = tempfile.mkdtemp(prefix="bug-")
    os.chmod(folder, 0o755)
    return folder


@pytest.mark.timeout(0)
@pytest.mark.parametrize(
    "script", [*FIXED, *(pytest.param(script, marks=KNOWN_ISSUE) for script in OPEN)], ids=lambda script: script.stem
)
def test_the_promise_holds(outcomes, script):
    status, said = outcomes[script].result()
    assert status == 0, said


def test_each_open_bug_is_among_the_known_issues():
    issues = (ROOT / "README.md").read_text().partition("## Known issues")[2]
    listed = {int(number) for number in re.findall(r"^\| (\d+) \|", issues, re.MULTILINE)}
    assert {int(script.name.split("_")[0]) for script in OPEN} <= listed
