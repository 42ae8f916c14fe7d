"""A plugin of pytest that runs each test under handicaps, which force the slack that the contract allows.

A test that assumes more than the contract fails once in a thousand plain runs, and at once under one of these.
`handicaps.c` has what each does.
"""

import os
import subprocess

import pytest

from .cluster import ROOT

SCRIPT = ROOT / "scripts/handicap"
NAMES = subprocess.check_output([SCRIPT], text=True).split()


def pytest_addoption(parser: pytest.Parser) -> None:
    what = "run each test under this handicap, or once under each"
    parser.addoption("--handicap", action="append", default=[], choices=[*NAMES, "all"], help=what)


def pytest_generate_tests(metafunc: pytest.Metafunc) -> None:
    if wanted := metafunc.config.getoption("handicap"):
        metafunc.parametrize("_handicap", NAMES if "all" in wanted else wanted, indirect=True)


def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    for item in items:
        for mark in item.iter_markers("no_handicap"):
            if not mark.args or set(mark.args) - set(NAMES) or not mark.kwargs.get("reason"):
                raise pytest.UsageError(f"{item.nodeid}: `no_handicap` takes some of {NAMES}, and a `reason`")
            if hasattr(item, "callspec") and item.callspec.params.get("_handicap") in mark.args:
                item.add_marker(pytest.mark.skip(mark.kwargs["reason"]))


@pytest.fixture(scope="session", autouse=True)
def _handicap(request: pytest.FixtureRequest) -> None:
    """Each test has a process of its own, so this runs for each, before its other fixtures."""
    if name := getattr(request, "param", None):
        library = subprocess.check_output([SCRIPT, name], text=True).strip()
        os.environ.update(LD_PRELOAD=library, HANDICAP_LIBRARY=library)
