"""A negated generator derives nothing for a malformed document, whatever else the literal generates.

`json_each(a, "/x") != json_each(b, "/x")`, where `b` is cut off. `empty`: the array of `a` is empty. `missing`: both
generators are in one `cat`, and `a` lacks the member. In the controls `a` has an element.
"""

import subprocess

import pytest
from harness import BINARY

CASES = {
    "empty": ('json_each(a, "/x") != json_each(b, "/x")', '{"x":[]}'),
    "missing": ('"12" != cat(json_each(a, "/x"), json_each(b, "/x"))', "{}"),
}


@pytest.mark.bug(1196)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
@pytest.mark.parametrize("case", CASES)
def test_a_negation_sees_a_malformed_document_beside_an_empty_one(case, trigger, tmp_path):
    literal, document = CASES[case]
    head = ".decl r(a: symbol, b: symbol) .input r .decl o(n: number) .output o\n"
    (tmp_path / "p.dl").write_text(head + f"o(1) :- r(a, b), {literal}.")
    (tmp_path / "r.facts").write_text((document if trigger else '{"x":[1]}') + '\t{"x":[2\n')
    subprocess.run([BINARY, "eval", "p.dl"], cwd=tmp_path, capture_output=True, check=True)
    assert (tmp_path / "o.csv").read_text() == "", "a row is derived from a malformed document"
