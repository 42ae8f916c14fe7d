"""JSON that is read in steps.

`json.loads` lets no other thread run until it is done, and a lease would lapse over a long document. So the rows are
read a few at a time, and then what is around them.
"""

import json
import re
import secrets
from typing import Any

AT_ONCE = 1 << 18
"""So many characters take a few milliseconds."""

_STRING = r'"[^"\\]*(?:\\.[^"\\]*)*"'
_PLAIN = r'[^"\[\]{}]*'
_ROW = rf"\[{_PLAIN}(?:{_STRING}{_PLAIN})*\]"
_STRING_OR_RUN = re.compile(rf"{_STRING}|(?<=[\[,]){_ROW}(?:,{_ROW}){{0,999}}")
"""A run is some flat arrays that follow one another in an array."""
_RUN = secrets.token_hex(8)
"""A `meta` may have any name, but no writer knows this one."""


def parse(text: str) -> Any:
    """Gives what `json.loads` does."""
    if len(text) <= AT_ONCE:
        return json.loads(text)
    runs: list[list[Any]] = []

    def set_aside(found: re.Match[str]) -> str:
        if found[0].startswith('"'):
            return found[0]
        runs.append(json.loads(f"[{found[0]}]"))
        return f'{{"{_RUN}":{len(runs) - 1}}}'

    def put_back(value: Any) -> Any:
        if isinstance(value, dict):
            return {name: put_back(member) for name, member in value.items()}
        if not isinstance(value, list):
            return value
        whole: list[Any] = []
        for element in value:
            whole += runs[element[_RUN]] if isinstance(element, dict) and _RUN in element else [put_back(element)]
        return whole

    try:
        return put_back(json.loads(_STRING_OR_RUN.sub(set_aside, text)))
    finally:
        # `put_back` refers to itself, and would keep the rows until cycles are next collected.
        runs.clear()
