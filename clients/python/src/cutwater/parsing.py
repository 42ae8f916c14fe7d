"""JSON that keeps all of a number's digits, and is read in steps.

`json.loads` lets no other thread run until it is done, and a lease would lapse over a long document. So the rows are
read a few at a time, and then what is around them.
"""

import json
import re
import secrets
from collections.abc import Callable
from decimal import Context, Decimal
from math import inf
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
_DECIMAL = re.compile(rf'"{_RUN}([^"]*)"')
_INT_DIGITS = 640
"""Python can always print an `int` of fewer."""
_QUIET = Context(traps=[])
"""It reads a number as NaN if no `Decimal` has such an exponent."""


def _number(text: str) -> float | int | Decimal:
    """A `float` if that is written as the same number again, or else an `int` or a `Decimal`."""
    rounded, exact = float(text), Decimal(text, _QUIET)
    if exact.is_nan() or Decimal(repr(rounded)) == exact:
        return rounded
    return int(exact) if exact.adjusted() < _INT_DIGITS and exact == exact.to_integral_value() else exact


def canonical_number(text: str) -> float | int | Decimal:
    """A number of a `json` column. Canonical form gives a large integer an exponent, but no `float` may change it."""
    number = _number(text)
    if isinstance(number, float) and 2**53 < abs(number) < inf and number != (exact := Decimal(text)):
        return int(exact)
    return number


def parse_at_once(text: str | bytes | bytearray, number: Callable[[str], object] = _number) -> Any:
    """Reads a short document."""
    return json.loads(text, parse_float=number)


def dumps(document: object) -> bytes:
    """Writes a document, in which a `Decimal` is a number."""

    def tag(value: object) -> str:
        if isinstance(value, Decimal) and value.is_finite():
            return f"{_RUN}{value}"
        raise TypeError(f"Object of type {type(value).__name__} is not JSON serializable")

    return _DECIMAL.sub(r"\1", json.dumps(document, ensure_ascii=False, separators=(",", ":"), default=tag)).encode()


def parse(text: str, number: Callable[[str], object] = _number) -> Any:
    """Reads a document."""
    if len(text) <= AT_ONCE:
        return parse_at_once(text, number)
    runs: list[list[Any]] = []

    def set_aside(found: re.Match[str]) -> str:
        if found[0].startswith('"'):
            return found[0]
        runs.append(parse_at_once(f"[{found[0]}]", number))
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
        return put_back(parse_at_once(_STRING_OR_RUN.sub(set_aside, text), number))
    finally:
        # `put_back` refers to itself, and would keep the rows until cycles are next collected.
        runs.clear()
