"""A symbol in parentheses is a row, unless it counts the rows of a printed table."""

import subprocess

import pytest
from harness import BINARY


@pytest.mark.parametrize(
    "symbol", ["(2 cores)", "(3 rowers)", "(3 cores)"], ids=["trigger-count", "trigger-word", "control"]
)
@pytest.mark.bug(335)
def test_a_symbol_in_brackets_is_no_footer(symbol, tmp_path):
    (tmp_path / "p.dl").write_text(".decl label, o(x: symbol) .input label .output o o(x) :- label(x).")
    (tmp_path / "label.facts").write_text(f"a\nb\nc\n{symbol}\nd\n")
    done = subprocess.run([BINARY, "eval", "p.dl"], cwd=tmp_path, capture_output=True, text=True)
    assert done.returncode == 0, repr(done.stderr)
    assert symbol in (tmp_path / "o.csv").read_text()
