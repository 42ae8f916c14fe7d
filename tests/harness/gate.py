"""A plugin of pytest that orders a whole run so that it fails early and ends soon, and shows each failure at once."""

import subprocess
from hashlib import sha256

import pytest

from .cluster import ROOT

LONGEST = ROOT / "tests/longest.txt"
"""The tests that take a long time. It only affects the order, so it may be out of date."""
LONG_SECONDS = 30
RECENT_COMMITS = 10


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--gate", action="store_true", help="run long and changed tests first, and name failures at once")
    parser.addoption("--list-longest", action="store_true", help=f"write {LONGEST.name} anew, from this run")


def pytest_configure(config: pytest.Config) -> None:
    if config.getoption("gate"):
        config.pluginmanager.register(Gate(config))


class Gate:
    def __init__(self, config: pytest.Config) -> None:
        self.config, self.is_worker = config, hasattr(config, "workerinput")
        self.longest: set[str] = set()

    def pytest_collection_modifyitems(self, items: list[pytest.Item]) -> None:
        """The others are mixed, always alike, as those of one subject would all need the CPU at once."""
        longest, changed = set(LONGEST.read_text().splitlines()), _changed_files()

        def rank(item: pytest.Item) -> tuple[bool, bool, bytes]:
            is_changed = str(item.path.relative_to(ROOT)) in changed
            return _function(item.nodeid) not in longest, not is_changed, sha256(item.nodeid.encode()).digest()

        items.sort(key=rank)

    def pytest_runtest_logreport(self, report: pytest.TestReport) -> None:
        if report.duration > LONG_SECONDS:
            self.longest.add(_function(report.nodeid))
        if report.failed and not self.is_worker:
            terminal = self.config.get_terminal_writer()
            terminal.line(f"\nFAIL tests/{report.nodeid}\n{report.longreprtext}")
            terminal.flush()

    def pytest_sessionfinish(self) -> None:
        if self.config.getoption("list_longest") and not self.is_worker:
            LONGEST.write_text("".join(f"{name}\n" for name in sorted(self.longest)))


def _function(test: str) -> str:
    return test.partition("[")[0]


def _changed_files() -> set[str]:
    """Those that the latest commits or the work tree have changed, if this is a repository."""
    commands = (
        f"log -{RECENT_COMMITS} --format= --name-only -- tests",
        "ls-files --modified --others --exclude-standard",
    )
    said = [subprocess.run(["git", *it.split()], cwd=ROOT, capture_output=True, text=True).stdout for it in commands]
    return set("".join(said).splitlines())
