"""Whether a transaction in the log still stands, so that to write it again would change nothing.

A `write` that equals one whose caller never heard the outcome may be its retry, or a new transaction. While the first
still stands the two come to the same, and nothing has to be guessed.
"""

import json
from collections.abc import Iterator, Mapping, Sequence
from typing import Any

from .delivery import Transaction
from .documents import Row
from .gateways import Gateways, segment

PAGE = 1000
MOST_PAGES = 100
"""No more of a log is read."""

Keys = Mapping[str, Sequence[int]]
"""The indexes of a key's columns, for each relation that has one."""


def undoers(gateways: Gateways, source: str, transaction: Transaction) -> Iterator[tuple[str | None, int | None]]:
    """The producer and `seq` of each later transaction that changes what this one has set. Both may be unknown."""
    path, first = f"sources/{segment(source)}", json.loads(b"{%b}" % transaction.changes)
    keys = {}
    for relation in gateways.send("GET", f"{path}/relations").json():
        columns = [column["name"] for column in relation["columns"]]
        keys[relation["name"]] = [columns.index(name) for name in relation.get("key", columns)]
    cleared, rows = set(first.get("clear", ())), _rows_by_key(first, keys)
    filled = {relation for (relation, _), row in rows.items() if row is not None}
    assert isinstance(transaction.outcome, int)
    for after in range(transaction.outcome, transaction.outcome + MOST_PAGES * PAGE, PAGE):
        page = gateways.send("GET", f"{path}/transactions", params={"after": after, "limit": PAGE}).content.splitlines()
        for later in map(json.loads, page):
            changes = _rows_by_key(later, keys).items()
            if filled.intersection(later.get("clear", ())) or any(
                row != rows.get(key, None if key[0] in cleared else row) for key, row in changes
            ):
                yield later.get("producer"), later.get("seq")
        if len(page) < PAGE:
            return
    yield None, None


def _rows_by_key(transaction: Any, keys: Keys) -> dict[tuple[str, Row], Row | None]:
    """What it leaves at each key that it names."""
    return {
        (relation, tuple(row[at] for at in keys.get(relation, range(len(row))))): tuple(row) if is_kept else None
        for member, is_kept in (("delete", False), ("insert", True))
        for relation, rows in transaction.get(member, {}).items()
        for row in rows
    }
