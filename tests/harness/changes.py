"""A plugin of pytest that selects the tests which a change adds or touches."""

import ast
import re
import subprocess
from functools import cache
from pathlib import Path

import pytest

from .cluster import ROOT


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption(
        "--changed-since", metavar="COMMIT", help="run only tests that differ from where that branches off"
    )


def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Item]) -> None:
    if commit := config.getoption("changed_since"):
        base = git("merge-base", "HEAD", commit).strip()
        items[:] = [item for item in items if getattr(item, "originalname", None) in _touched(item.path, base)]


def git(*words: str) -> str:
    return subprocess.check_output(["git", *words], cwd=ROOT, text=True)


@cache
def _touched(file: Path, base: str) -> set[str]:
    """The names in a file whose definitions have changed, or use such a name."""
    before = f"{base}:{file.relative_to(ROOT)}"
    old = subprocess.run(["git", "show", before], cwd=ROOT, capture_output=True, text=True).stdout
    earlier, present = _definitions(old), _definitions(file.read_text())
    touched = {name for name, text in present.items() if earlier.get(name) != text}
    while users := {name for name, text in present.items() if touched & set(re.findall(r"\w+", text))} - touched:
        touched |= users
    return touched


def _definitions(source: str) -> dict[str, str]:
    """The text of each function, class and constant of a module, without its comments and layout."""
    found = {}
    for statement in ast.parse(source).body:
        if isinstance(statement, ast.FunctionDef | ast.ClassDef):
            found[statement.name] = ast.unparse(statement)
        elif isinstance(statement, ast.Assign | ast.AnnAssign):
            names = [node for node in ast.walk(statement) if isinstance(node, ast.Name)]
            found |= {name.id: ast.unparse(statement) for name in names if isinstance(name.ctx, ast.Store)}
    return found
