"""A plugin of pytest for the markers of pytest.ini: selecting by `bug`, and the verdict on a `known_issue`."""

import re
from collections.abc import Generator

import pytest


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--bug", type=int, action="append", help="run only the tests of the bug with this number")


def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Item]) -> None:
    if wanted := config.getoption("bug"):
        items[:] = [item for item in items if _numbers(item) & set(wanted)]


def _numbers(item: pytest.Item) -> set[int]:
    return {number for mark in item.iter_markers() if mark.name in ("bug", "known_issue") for number in mark.args}


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport(
    item: pytest.Item, call: pytest.CallInfo[None]
) -> Generator[None, pytest.TestReport, pytest.TestReport]:
    """The test of a known issue must fail, and at the assertion that its marker names."""
    report = yield
    if (issue := item.get_closest_marker("known_issue")) and call.when == "call":
        error = call.excinfo and call.excinfo.value
        if report.passed:
            report.outcome = "failed"
            report.longrepr = f"known issue {issue.args[0]} does not show: if it is fixed, mark the test with `bug`"
        elif isinstance(error, AssertionError) and re.search(issue.kwargs["match"], str(error)):
            report.outcome, report.wasxfail = "skipped", f"known issue {issue.args[0]}"
    return report
